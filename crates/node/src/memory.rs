//! How a peer's process takes memory and gives it back.

/// How long freed memory is kept for reuse. The allocator multiplies it by four. A virtual machine
/// may hand freed pages to its host, and then pays dearly to fault each in again.
const PURGE_DELAY_MS: std::ffi::c_long = 30_000;

/// The heap reaches a new high in a burst, which is just when traders wait, and on a virtual machine
/// the first touch of a huge page can take 10 ms. A kernel that refuses the setting costs only that.
pub fn refuse_huge_pages() {
    rustix::thread::disable_transparent_huge_pages(true).ok();
}

/// Gives back what start-up used, and from now on keeps freed memory for a while.
pub fn settle() {
    mimalloc::collect(true);
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
}
