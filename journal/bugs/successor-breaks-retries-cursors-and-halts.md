# A market's successor broke retries, cursors, streams and halts

## Found

By an independent test of listing.

## How it showed

After a change of steps, the retry of a filled order was called another order, an old cursor skipped 6 of 12 trades, a FIX subscription fell silent, and CCXT rounded by the old steps. A successor that one group had opened also undid its later halt.

## Cause

Each went by the market's id, where its user meant the name.

## Fix

L2, L5 and journal 394.

## Cost

One read every 2 s for each stream by name.

## Test

The tests of successors in `crates/market/tests/ledger/listings.rs` and `crates/cli/tests/growing`, and `test_retries_cursors_and_streams_outlast_a_change_of_steps`.
