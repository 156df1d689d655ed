//! Returns freed memory to the kernel. journal/hub-memory.md has the measurements.

/// glibc otherwise keeps every free page that lies below a live allocation, so a process stays at
/// the size of its largest burst. It takes up to a few milliseconds.
pub fn release_free_pages() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "no safe wrapper exists")]
    // SAFETY: malloc_trim takes no pointer, and locks each arena that it changes.
    unsafe {
        libc::malloc_trim(0);
    }
}
