# A restored snapshot can sign a round twice

**Open.** It is KB6.

## Found

By the simulator, and by the model check of signing, which both excuse this one case.

## How it shows

A member comes back on a snapshot of its volume. The snapshot lacks a block that only one other member has heard, and that one stays silent for the whole wait. The member signs that round again.

## Cause

Take two pasts. In one the power fails, and the third member never returns. In the other the member runs on, sends one block to the third alone, and is put back. Its disk is the same in both, and so are the other two's answers. In the first the group has one fault and must go on, which needs this member's block for that round. So it signs in the second too.

## Why it stays

A review of the design held that no fix is possible. That is true of what a member does at its start, and we checked the ways round it:

| Way | Why not |
|---|---|
| Always wait for the third | Any restart beside a member that is away would stop the group. |
| Sign only above the floor | The round in question lacks a quorum without this member. |
| A mark of a clean stop, or the machine's boot id | A snapshot of a running volume looks like a power cut to both. |
| A counter outside the volume | It needs hardware or a service that a peer is not promised. |

A member could also have two others note each vote before it sends that. We [built this](../747-announcing-each-vote.md). It prevents the second signature while all are honest, where that does no harm but for the evidence. It fails beside a liar, which is the only case with a wrong answer, and that entry shows why every protocol must.

An operator who restores a snapshot closes the case by creating the file `doubt`.

## Test

`a_restored_snapshot_waits_for_the_only_member_that_knows_better` in `crates/replica/src/tests/amnesia.rs`, which is expected to fail.
