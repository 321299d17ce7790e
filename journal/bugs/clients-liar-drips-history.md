# A broker could hold up `trades` and `statement` for as long as it liked

## Found

By an independent test of the clients against lying brokers, with the script `clients-liar-drips-history`.

## How it showed

A broker served history one commit at a time, each a little late. The client never turned to its three sound brokers.

## Cause

Each page had a timeout of its own, and any page counted as good service.

## Fix

The walk keeps the schedule that a watch uses for a gap: a broker earns time by the links that it delivers, and is left when that runs out.

## Cost

On a slow link an honest broker may be left too. The grace then doubles, so that happens only a few times in a walk.

## Test

`a_broker_that_drips_history_is_left` in `crates/client/tests/liars.rs`.
