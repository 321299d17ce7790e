# Fills were refused just after a restart, by groups that were ready (KB20)

## Found

By the project's own tests, which then retried for 10 s. An independent test showed it with the script `record-kb20-refused-after-restart`.

## How it showed

After a group had been down for 4 s, an ioc that was sent once all its members were ready got `group_unreachable`, in 3 of 8 restarts.

## Cause

The group that refuses is the one that stayed up. What it sent during the outage is acknowledged only after its next probe, up to 650 ms after the other is back (F6). Readiness knew nothing of that.

## Fix

After a start, each member on a route asks its counterpart in every group that shares a market. It is ready once each has said that its stream flows, and its own does too (`peer/src/gateway/reach.rs`).
The ledger's rules are unchanged, and the peer serves and votes meanwhile. The tests' retries are gone.

## Cost

`ready` comes up to 650 ms later after an outage, 1.5 s later if a counterpart is down, and 10 s at most. Two new messages between peers.

## Test

`once_its_members_are_ready_no_fill_with_it_is_refused` in `crates/peer/tests/peers/restarts.rs`.

## Tried, and left

- **Waiting for the peer's own `out_of_reach` to be empty.** It is empty from the start: the restarted group had sent nothing.
- **A fixed wait.** It would be too short on a busy machine and wasted on a quiet one.
- The tests of stale claims depend on the millisecond at which their network starts. Their harness now waits for `working`, which comes when `ready` used to, and then asserts `ready`.
