# One caller filled a broker's room for actions

## Found

By an independent test of bad input and guards (`door-one-caller-shuts-out-all-orders`).

## How it showed

256 calls by an unfunded key, with an admit-by time an hour ahead, got another trader's cancels refused for 30 s.

## Cause

An action that gets no answer is pursued for 30 s, in one table of 65,536 that all callers shared.

## Fix

Each request takes a place for as long as it is pursued, whether or not its caller waits. Past the common 65,536 there are two reserves, one for cancels and their like. An address may have 1,024 of each, and 512 for one asset, so that a group which is down bars no other.

## Cost

The table can be twice as large. It takes 32 addresses to fill a reserve.

## Test

`a_caller_that_fills_all_it_can_leaves_room_for_others_and_many_leave_it_for_cancels` in `crates/api/src/room.rs`.

## Tried, and left

Refusing a distant admit-by time would not do: junk seals and a group that is down hold places too, and the broker may not know the group's time.
