# A sweep of over 1,024 trades in several groups was called aborted

## Found

By an independent test of the ledger, with the script `ledger-wide-sweep-past-1024-is-aborted`.

## How it showed

A sweep of 600 offers in each of two groups was tried again and again for 3 s, reserving them each time, and was then refused as `fill_aborted`.

## Cause

Each grant was within the limit, and their sum was not. That gave no terms, which counted as a GiveUp, and so as a fault of the network that is worth a retry.

## Fix

Under `WideRefusal` the home of a star refuses as `too_many_offers` before it gathers, which also bounds the size of Gathered. In a fill of two groups each gives up for that reason.

## Cost

None.

## Test

`a_sweep_with_too_many_trades_over_several_groups_is_refused_as_such_at_once` in `crates/market/tests/ledger/sweeps.rs`. The script is answered in 0.2 s.
