# After one pause, a private account's stream never came back

## Found

By an independent test of the clients, with the script `clients-fix-stays-slow-after-a-restart`.

## How it showed

After a peer had paused for a second, each order of a FIX session took 2 s in place of 20 ms, for as long as it went on.

## Cause

A private stream opens at a broker only with a read through it. After a subscription had moved, the next check found it behind, blamed the new broker and moved it again, just as that check had opened it.

## Fix

Those reads go through the broker that has the subscription, and the first check there is not held against it.

## Cost

A broker that withholds a private stream from the start is left one check later. The check still fetches what was missed.

## Test

`a_private_stream_is_opened_at_the_broker_that_has_it_before_that_is_blamed` in `crates/peer/tests/peers/privacy.rs`.
