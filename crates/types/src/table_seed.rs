//! The seeds of hash tables. They are random, so that nobody can pick keys which collide, except
//! in a simulation, which must give the same run again even if a seed does reach a result.

use foldhash::SharedSeed;
use foldhash::fast::{FixedState, FoldHasher, SeedableRandomState};
use std::cell::Cell;
use std::hash::BuildHasher;

thread_local! {
    static NEXT: Cell<Option<u64>> = const { Cell::new(None) };
}

/// From now on each new table on this thread gets a seed of its own that follows from `seed`.
pub fn seed_tables(seed: u64) {
    NEXT.set(Some(seed));
}

#[derive(Clone, Debug)]
pub struct TableSeed(SeedableRandomState);

impl Default for TableSeed {
    fn default() -> TableSeed {
        let Some(last) = NEXT.get() else { return TableSeed(SeedableRandomState::random()) };
        let seed = FixedState::with_seed(1).hash_one(last);
        NEXT.set(Some(seed));
        TableSeed(SeedableRandomState::with_seed(seed, SharedSeed::global_fixed()))
    }
}

impl BuildHasher for TableSeed {
    type Hasher = FoldHasher<'static>;

    #[inline]
    fn build_hasher(&self) -> Self::Hasher {
        self.0.build_hasher()
    }
}

#[test]
fn tables_differ_and_a_seed_gives_the_same_ones_again() {
    let hashes = || [(); 2].map(|()| TableSeed::default().hash_one(7));
    assert_ne!(hashes(), hashes());
    let [first, again] = [(); 2].map(|()| {
        seed_tables(5);
        hashes()
    });
    assert!(first == again && first[0] != first[1]);
}
