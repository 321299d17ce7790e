# Splitting the replica

## The problem

`Replica` had 51 fields, and 16 files of `impl` that each reached into any of them. The rule that keeps a member from signing a round
twice was spread over five fields and six of those files. We are about to change when blocks are synced and what is checked, and
nobody could say what such a change touches.

## What we chose

Parts that own their state, in the order that an input passes them: `order`, `unseal`, `execute` and `certify`, with `fetch` and
`checkpoint` beside them. `Replica` has 11 fields and only joins them. A `Context` holds what all need: identity, time, the log and the ways out.

| Question | Options | Choice |
|---|---|---|
| How ordering learns of the later parts | A trait that it calls back; a struct of facts | The struct, `Downstream`, with five fields. It is the whole list of what execution can do to pacing. |
| Whether `order` is a crate | A crate; a folder | A folder. One message and one log carry blocks and certificates together, so a crate would have had to export both formats. Private fields give the same wall. |
| The shadow ledger | Drop it; port it | Ported, inside `execute`. Between sites it saves two of nine hops, and undoing a wrong guess on the real ledger would take a replay. |

`Order` still has 16 fields and eleven files. Signing, timing and the spare are types of their own inside it.

The simulator printed the same 127,643 lines for seeds 1000..1150 before and after, with every peer's counters, and the same table for six fairness seeds.

## Signing as one state machine

`order/signing` has no DAG, disk or clock. It is told how far the member has come, and asserts that each round which it signs is free.
That let us check it exhaustively against three honest members, with restarts on the same disk, a copy, a damaged one and none.
Two rounds with one restart are 474,009 states, and one round with three restarts 158,829. A round is signed twice only in the case that K2 states,
and the check fails if it does not reach that case. It found each of six planted bugs:

- the floor one round too low;
- the floor taken from one response;
- the blocks that the others show ignored;
- a doubtful disk that settles for two responses, for the floor and for releasing;
- unacknowledged blocks sent at once.

It has one epoch, and no liar. The seeded tests of the whole group have those.

## Noticing disagreement

A member halted only if all three others had signed another header. In a split of two against two nobody did, and the resting spare never compared at all.
We meant to send the header's digest beside each signature. That adds nothing: a signature that does not fit, from an authenticated member, already says
that its header differs, and two such members include an honest one. So the count that was there now also takes certificates, which is all that the spare sees, and
two of them make a member not ready. No byte was added to the wire.
