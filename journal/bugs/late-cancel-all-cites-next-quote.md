# A cancel-all that was signed late ended its own program's next quote

## Found

The script `api-rust-cancel-all-ends-next-quote`, from [an earlier bug](api-rust-cancel-all-ends-next-quote.md), failed again on a busy machine.

## How it showed

A cancel-all and a quote were started in that order, without waiting. In 3 of 4 runs, 1 to 3 of 20 quotes were answered as resting and then cancelled. Python did the same when a test held up the signing.

## Cause

A stop takes its sequence number at the call, but cited the newest height at signing. If the quote's answer came in between, the stop cited the quote's own commit. A group ends every order at a height that the stop cites, whatever its stamp says (O8).

## Fix

The Rust and Python clients note what each higher sequence number first cited in a group. A cancel-all cites no more than the first order that overtook it, also when it is signed again. Earlier orders end by their numbers, as before.

Fixing the height at the call was rejected. Orders can share the stop's request, and a new client has no height at the call, so they would be refused as stale.

The FIX gateway takes a stamp and a height together, for one request of a group at a time, so it has no such gap. A mass cancel that never ran is signed again with a new stamp. We thought that it could then end later orders, but the session signs none for that group until the mass cancel is admitted. `no_later_order_is_signed_before_a_mass_cancel_that_must_be_signed_again` passed with no change.

Calls that had to look something up [did change places with stops](calls-change-places-with-stops.md).

## Cost

No message or wait. A client keeps up to 256 pairs of numbers for each group. A stop that is further behind cites an older height.

## Test

`a_stop_that_is_signed_late_cites_the_orders_before_it_and_none_after` in `crates/client/tests/repeats.rs`, and `test_a_stop_that_is_signed_late_ends_only_the_orders_before_it` in `clients/python/tests/test_merging.py`.
