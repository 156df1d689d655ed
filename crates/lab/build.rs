//! Compiles the library that the lab preloads for `slow_disk`. Stable Cargo cannot depend on a `cdylib`.

use std::process::Command;

const SOURCE: &str = "preload/sync_delay.rs";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let get_variable = |name| std::env::var(name).expect("Cargo sets the variable");
    let status = Command::new(get_variable("RUSTC"))
        .args([
            SOURCE,
            "--edition=2024",
            "--crate-type=cdylib",
            "--target",
            &get_variable("TARGET"),
        ])
        .args(["-O", "-Cpanic=abort", "-Cstrip=symbols", "-Ctarget-feature=-crt-static"])
        .args(std::env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")))
        .args(["-o", &(get_variable("OUT_DIR") + "/sync_delay.so")])
        .status();
    assert!(status.is_ok_and(|status| status.success()), "cannot compile {SOURCE}");
}
