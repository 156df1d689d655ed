//! The program's allocator. journal/cpu-per-message.md and hub-memory.md have the measurements.

use std::alloc::{GlobalAlloc, Layout, System};

use mimalloc::MiMalloc;
use zoweave_protocol::parallel;

/// Includes the buffers of a typical message.
const MAX_SMALL_BLOCK_BYTES: usize = 4 << 10;

/// Takes small blocks from mimalloc, which saves a saturated process 6 to 9% of its CPU time. Larger
/// ones come from the system's allocator, which needs less memory for them.
pub struct Allocator;

fn select_allocator(size: usize) -> &'static dyn GlobalAlloc {
    if size <= MAX_SMALL_BLOCK_BYTES { &MiMalloc } else { &System }
}

#[allow(unsafe_code, reason = "an allocator is unsafe to implement")]
// SAFETY: Each method passes its caller's guarantees on. A block's size selects its allocator, and
// the caller passes that size with the block.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { select_allocator(layout.size()).alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { select_allocator(layout.size()).alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { select_allocator(layout.size()).dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe {
            if (layout.size() <= MAX_SMALL_BLOCK_BYTES) == (new_size <= MAX_SMALL_BLOCK_BYTES) {
                return select_allocator(new_size).realloc(block, layout, new_size);
            }
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

/// Returns the free pages of this thread's small blocks to the kernel, and those of the workers that
/// have run since. mimalloc does so only while a thread allocates, and only for that thread.
pub fn release_small_block_pages() {
    parallel::run_on_used_workers(|| mimalloc::collect(true));
    mimalloc::collect(true);
}

/// glibc otherwise keeps every free page that lies below a live allocation, so a process stays at
/// the size of its largest burst. It takes up to a few milliseconds.
pub fn release_large_block_pages() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "no safe wrapper exists")]
    // SAFETY: malloc_trim takes no pointer, and locks each arena that it changes.
    unsafe {
        libc::malloc_trim(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[allow(unsafe_code, reason = "an allocator is unsafe to call")]
    fn reallocation_keeps_contents_and_alignment_across_the_size_limit() {
        const LIMIT: usize = MAX_SMALL_BLOCK_BYTES;
        let mut layout = Layout::from_size_align(100, 64).unwrap();
        // SAFETY: `layout` always describes `block`, whose first 100 bytes are initialized.
        unsafe {
            let mut block = Allocator.alloc(layout);
            block.write_bytes(7, 100);
            for size in [LIMIT, LIMIT + 1, 100 * LIMIT, LIMIT, 100] {
                block = Allocator.realloc(block, layout, size);
                layout = Layout::from_size_align(size, 64).unwrap();
                assert_eq!(std::slice::from_raw_parts(block, 100), [7; 100]);
                assert!(block.addr().is_multiple_of(64));
                assert_eq!(mimalloc::sys::mi_any_heap_contains(block.cast()), size <= LIMIT);
            }
            Allocator.dealloc(block, layout);
        }
    }
}
