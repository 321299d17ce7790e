# A group that was down used up other assets' turns at history

## Found

By an independent test of the HTTP API (`api-dead-group-blocks-history`).

## How it showed

With GOLD's members paused, 24 callers asked for a proof of a GOLD order. Every read of BTC/EUR's trades at that broker then got 503.

## Cause

A call took one of the broker's 8 turns, and kept it for the 5 s that it waited for the group.

## Fix

Each group has one more turn of its own, and a call takes whichever comes first.

## Cost

The bound on memory for history grows by one call for each asset. Beside such callers, a sound asset's history is read one call at a time.

## Test

`callers_who_wait_for_one_group_leave_a_turn_at_anothers_history` in `crates/api/src/app.rs`.

## Tried, and left

Eight turns for each group would have multiplied that memory by the number of assets.
