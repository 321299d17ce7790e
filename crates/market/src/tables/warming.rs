//! Asks for memory before it is needed. A load would hold up all that follows it, and this does not.

/// Entries to warm at a time: enough to overlap their misses, and few enough to stay in cache.
pub const WINDOW: usize = 32;

const CACHE_LINE: usize = 64;

/// Starts to bring `value` into the cache.
#[inline(always)]
pub fn warm<T: ?Sized>(value: &T) {
    let (start, size) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    for line in 0..size.div_ceil(CACHE_LINE) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(line * CACHE_LINE));
    }
    if size > align_of_val(value) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(size - 1));
    }
}
