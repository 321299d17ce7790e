# Settlement asserts on terms from another group: no input found

**No bug.**

## Found

By a review of the design, which read the asserts and subtractions in `market/src/settlement` and asked for a fuzz.

## How it showed

It did not. A panic there would stop all four members, and again on replay.

## Cause

None was found. Terms are built only from pledges that keep to the Open (F4). A group pays either for a leg that it escrowed, within that leg's size and limit, or for its own grant.

## Fix

None. The asserts stay, since going on would break conservation.

## Cost

None.

## Test

`no_terms_from_an_over_faulted_group_stop_a_sound_ledger` in `crates/market/tests/ledger/partner.rs`. A liar claims and grants at prices, sizes and times up to the largest numbers, reuses sound groups' ids, grants each group other trades, and agrees to everything. Sixty seeds passed.

## Tried, and left

Its liar is never the home of a sweep, and never appeals. The model check and `tests/engine/hostile.rs` cover those, with no balances.
