# A replaced spare said `ready` for good

## Found

By an independent test of ordering, recovery and handovers, with the script `order-replaced-spare-stays-ready`.

## How it showed

Its mates dropped it before it saw the last commit. It stayed `active`, and calls through it timed out.

## Cause

Only its own ledger could unseat it.

## Fix

It is `unseated` and not ready once its roster has another key in its seat. It still signs until its ledger gets there, since a liar can show a handover that the group has yet to finish.

## Cost

None.

## Test

`a_member_that_only_hears_of_its_replacement_is_unseated` in `crates/replica/src/tests/handovers.rs`.
