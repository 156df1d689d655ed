//! A library for `LD_PRELOAD` that makes a disk slow. Each `fsync` and `fdatasync` first sleeps for
//! the microseconds in the file that `ZOWEAVE_LAB_SYNC_DELAY_FILE` names, if that file exists.
//!
//! The lab's build script compiles it, and the lab embeds the result.

#![allow(unsafe_code, reason = "it replaces functions of the C library")]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::time::Duration;

type SyncFunction = unsafe extern "C" fn(c_int) -> c_int;

const RTLD_NEXT: *mut c_void = std::ptr::without_provenance_mut(usize::MAX);

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> Option<SyncFunction>;
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    sync_after_delay(c"fsync", descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    sync_after_delay(c"fdatasync", descriptor)
}

fn sync_after_delay(name: &CStr, descriptor: c_int) -> c_int {
    std::thread::sleep(read_delay().unwrap_or_default());
    // SAFETY: both functions of the C library have this signature, and accept any descriptor.
    unsafe { dlsym(RTLD_NEXT, name.as_ptr()).expect("the C library has the function")(descriptor) }
}

fn read_delay() -> Option<Duration> {
    let text = std::fs::read_to_string(std::env::var_os("ZOWEAVE_LAB_SYNC_DELAY_FILE")?).ok()?;
    text.parse().ok().map(Duration::from_micros)
}
