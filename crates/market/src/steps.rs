//! Counts a thread's looks at the ledger's tables, so that tests can bound a commit's work without
//! timing it. No rule reads the count, and only a build with debug assertions keeps it.

use std::cell::Cell;

thread_local!(static TAKEN: Cell<u64> = const { Cell::new(0) });

#[inline]
pub(crate) fn step() {
    if cfg!(debug_assertions) {
        TAKEN.set(TAKEN.get() + 1);
    }
}

/// The looks that this thread has taken so far.
pub fn taken() -> u64 {
    TAKEN.get()
}
