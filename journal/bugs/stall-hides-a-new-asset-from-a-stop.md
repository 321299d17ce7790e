# A stop that outlasted a stall left out a new asset

## Found

By an independent test of listing.

## How it showed

With a founding group stalled for 7 s, `cancel-all`, `key revoke` and a FIX mass cancel reported success. An order in an asset that had joined then traded, and the revoked key paid out.

## Cause

The look-up of new assets gave up after 3 s, and its failure was dropped.

## Fix

L8, and journal 393.

## Cost

One read of each founding group, beside the stop.

## Test

`crates/cli/tests/growing/everywhere.rs`.
