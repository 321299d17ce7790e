//! How a peer's process takes memory and gives it back.

/// How long freed memory is kept for reuse. The allocator multiplies it by four. A virtual machine
/// may hand freed pages to its host, and then pays dearly to fault each in again.
const PURGE_DELAY_MS: std::ffi::c_long = 30_000;

/// A kernel that refuses the setting costs only time or memory.
pub fn allow_huge_pages(are_allowed: bool) {
    rustix::thread::disable_transparent_huge_pages(!are_allowed).ok();
}

/// Gives back what start-up used, and from now on keeps freed memory for a while.
pub fn settle() {
    mimalloc::collect(true);
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
}
