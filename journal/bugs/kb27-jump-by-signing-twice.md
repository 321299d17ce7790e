# A member could jump an order by signing twice

## Found

KB27, one of its forms. It was a stated limit. An independent test of ordering read a second way in: parts given for a round past a handover.

## How it showed

It was read in the code. A slot holder shows one block to one member, reads the round's seals with the parts on that member's vote, and shows the others a second block with its own order. A void block or a handover likewise left a seal read and not run, to be jumped when it was sent again.

## Cause

Parts went with the vote, and one honest member's parts are all that a liar needs. One vote fixes nothing.

## Fix

Parts follow the decision, and none are given past a commit that may end the epoch or for a void block's seals.

## Cost

One more round for each sealed commit, and this is the largest cost among the fixes to ordering. In a busy group nearly every commit holds a seal, so each of a fill's passes pays it.

| Measure | Before | After |
|---|---|---|
| Mean wait in `sim --fairness`, no liar, 40 seeds | 32.7 ms | 34.6 ms |
| Takers' median at 600 actions a second, three sites 80 ms apart, dev builds side by side on a busy machine | 450 ms | 590 ms |
| Syncs for an action on a quiet network, `crates/sim/tests/costs.rs` | 8.1 | 9.6 |
| Frames for the same | 28.1 | 30.9 |

## Test

`a_liar_can_read_no_seal_that_does_not_run` in `crates/replica/src/tests/sealing.rs`, and `prying.rs` beside it.

## Tried, and left

- No rule of order can undo it, since the order cannot depend on who has seen which vote.
- Two honest votes do fix a round. So parts could go with the vote, link by link, under a mask that only a third member's matching vote lifts. That should win the round back. It needs a new message and a way to log keys that came in no block, and was not built.

## Format 5

[Masks](../270-masked-parts.md) win the round back, and need no new message.
