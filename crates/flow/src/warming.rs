//! Asks for memory before it is needed. A load would hold up all that follows it, and this does not.

const CACHE_LINE: usize = 64;

/// Starts to bring `value` into the cache.
#[inline(always)]
pub fn warm<T: ?Sized>(value: &T) {
    let (start, size) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    for line in 0..size.div_ceil(CACHE_LINE) {
        warm_address(start.wrapping_add(line * CACHE_LINE));
    }
    if size > align_of_val(value) {
        warm_address(start.wrapping_add(size - 1));
    }
}

/// The same for one line of the cache. Nothing is read, so any address will do.
#[inline(always)]
pub fn warm_address(address: *const u8) {
    branches::prefetch_read_data::<_, 0>(address);
}
