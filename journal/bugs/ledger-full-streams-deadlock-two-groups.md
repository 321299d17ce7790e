# Two groups with full streams never heard each other again

## Found

By a review of the design, and then by independent tests of the ledger and of load, with the scripts `ledger-full-streams-deadlock-two-groups` and `stress-full-streams-never-drain`.

## How it showed

After about 2,600 large sweeps from each side during a cut, the market was dead and escrow stayed locked, through a restart of every peer.

## Cause

A group with 32 MiB unacknowledged applied none of that partner's messages, and so acknowledged none. With both in that state neither could drain. F6 bounded new fills by age and number, not by bytes.
A full group also acknowledged a Prepare and dropped it, though a proposer asks only once. And a member whose queue was full of requests dropped stream extracts with no trace.

## Fix

The bound is there against a partner that asks and never listens. So under `DrainingStreams` only what such a partner can ask for without end counts toward it: refusals, and the other short answers. All else is bounded by the open fills.
The count is worked out from the queue, so a pair that is already stuck drains at the upgrade with no repair.

From 16 MiB, new fills with that group are refused as `overloaded`, and a Prepare whose promise would be large gets Outbid, so its proposer asks again. Stream extracts may use twice a member's queue, and a drop is counted in `streams_dropped`.

## Cost

A burst of about 1,300 of the largest sweeps to one group is now refused until some are acknowledged. Two sound groups could still stop each other with over 200,000 unacknowledged short answers each way, which F6 does not let them build up.

## Test

`two_groups_that_rules_3_left_with_full_streams_drain_them` and `new_fills_are_refused_long_before_a_stream_is_full` in `crates/commit/tests/engine/backlogs.rs`. The first deadlocks under rules 3, and then upgrades.
`floods_stop_growing_the_state` still bounds a partner that never acknowledges. `a_queue_that_is_full_of_requests_still_takes_streams_up_to_a_bound` is in `crates/replica/src/order/queue.rs`.

## Tried, and left

- **Always taking the messages that end fills.** A stream is in order, so they wait behind the Opens.
- **A higher limit for the lower group.** A pair that is stuck may already be past any fixed limit.
- On shared cores the scripts' bursts can fall short of 32 MiB, and the last release then passes too. The engine's test does not depend on speed.
