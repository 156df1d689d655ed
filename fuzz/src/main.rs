//! Runs the target that `FUZZ_TARGET` names under libFuzzer. `scripts/fuzz` builds and starts it.

#![no_main]

use std::sync::LazyLock;

use zoweave_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("FUZZ_TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| {
        let names: Vec<_> = TARGETS.iter().map(|target| target.name).collect();
        eprintln!("error: unknown target {name:?}, expected one of {}", names.join(", "));
        std::process::exit(2)
    })
});

fn write_seed_files() {
    std::fs::create_dir_all(TARGET.name).unwrap();
    for (index, seed) in (TARGET.list_seeds)().iter().enumerate() {
        std::fs::write(format!("{}/seed-{index}", TARGET.name), seed).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(init: write_seed_files(), |input: &[u8]| {
    (TARGET.check_input)(input);
});
