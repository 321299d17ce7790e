//! R5: between sites a member forks its ledger every 2 s, so a large book must not make that dear.

use crate::harness::ALLOCATOR;
use crate::script::*;
use harbourline_types::*;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

thread_local! {
    static BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Counts what each thread allocates.
struct Counting;

#[global_allocator]
static COUNTING: Counting = Counting;

// SAFETY: each call goes unchanged to the harness's allocator.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        BYTES.set(BYTES.get().wrapping_add(layout.size()));
        unsafe { ALLOCATOR.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { ALLOCATOR.dealloc(block, layout) }
    }
}

const OFFERS: usize = 200_000;

/// Gives when the offers expire.
fn crowded() -> (Script, Millis) {
    let mut s = Script::new(2, 3);
    (s.conditions.repeats, s.conditions.restores, s.conditions.history) = (0.0, 0.0, false);
    let expiry = s.now + 2_000;
    let order = Order { expires_at: Some(expiry), ..Order::new(sell(9, 1), Gtc) };
    (0..4).for_each(|_| s.flood(0, order.clone(), OFFERS / 4));
    (s, expiry)
}

/// An offer has two links and up to three cells of a hash index, of 8 bytes each.
#[test]
fn a_fork_copies_only_the_flat_indexes_of_offers() {
    let (s, _) = crowded();
    BYTES.set(0);
    let _fork = std::hint::black_box(s.groups[0].exchange.fork());
    let for_each_offer = BYTES.get() / OFFERS;
    assert!(for_each_offer <= 40, "{for_each_offer} bytes");
}

#[test]
fn no_commit_is_guessed_while_a_mass_of_dead_offers_is_withdrawn() {
    for is_stopped in [false, true] {
        let (mut s, expiry) = crowded();
        assert!(s.groups[0].exchange.may_guess());
        if is_stopped {
            s.act(0, BASE, Action::CancelAll { market: None });
        } else {
            s.run_until(expiry - 2);
        }
        let mut may_guess = [false; 20];
        for may in &mut may_guess {
            s.run_for(1);
            *may = s.groups[0].exchange.may_guess();
        }
        assert!(may_guess.contains(&false) && may_guess.ends_with(&[true; 10]), "{may_guess:?}");
    }
}
