# A broker could make honest custodians look as if they had ignored a cancel

## Found

By an independent test of the clients against lying brokers, with the script `clients-liar-frames-custodians-for-a-cancel`.

## How it showed

`prove cancel`, and a stranger's `verify` of its file, exited 3 with "PROMISE BROKEN" for a group that had kept the promise.

## Cause

An order's own claim is dated by the record that opens its fill. A group says that record again when its partner is slow, here after the cancel. The earliest counts, but nothing showed that the earliest was there, and the broker left it out.

## Fix

A fill's record says how long the group had held its locks, and so when it opened. An opening that comes after the cancel, and is later than that time, is a repeat. The proof is then incomplete, and another member is asked. Python has the same check.

## Cost

None.

## Test

`a_claim_that_is_said_again_after_the_cancel_shows_no_broken_promise` in `crates/verify/tests/belonging/disputes.rs`.
