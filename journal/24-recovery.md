# Recovery

## One request for everything

A member can lack an ancestor, a certificate, its own forgotten blocks, or an hour of history. It has one request for
all of them, which states what it has. The answer comes from memory, from the log, or as the offer of a checkpoint.
Nothing records which blocks were asked for, so a request lost with its link needs no bookkeeping: the next one covers
it. The start-up check of K1 and the spare's poll are the same request.

We first meant to serve blocks from memory alone. That would need either the whole log since the checkpoint in memory,
or a checkpoint made on demand, which a group cannot order while it is short of the very member that is catching up.
So the disk reads the log back.

## How long to doubt one's own disk

Two answers bound the round that a member may have signed and forgotten. Always starting above that bound is safe, but
deadlocks when all four restart and one never returns, because the group cannot reach the bound without this member.
Never doing so lets a rolled-back member sign twice. K2 waits for the third answer for a time that depends on how
suspect the disk looks, and for ever if it is proven old. A member that guesses wrong signs twice, as the group's one
fault, which the commit rule tolerates.

The waits have since changed: see [26](26-never-signing-twice.md).

## Checkpoints

- Members ask for a checkpoint in their blocks. A fixed interval would have to be the same everywhere, and could start
  a checkpoint while the last is still being encoded.
- A member signs a checkpoint only once it has the certificates of all headers before it. Otherwise a third member
  could jump past a header that still needs its signature.
- A member that is catching up checks no signature that a later block of another member declares valid.

## What testing found

Ten bugs were planted in the replica, one at a time. Eight failed a test at once: two votes for a commit, a skip on
non-votes, ignored conflicts, sending before the sync, no fence, signing without answers, no requeue and unchecked
header signatures. Unchecked chunks and a wrong anchor rule passed, and now have tests (`8167689`).

The whole-network simulator found what the group's own had missed:

- A transfer waited 2 s for chunks asked of a dead member. An idle member now takes them over after 50 ms (`e6e19ba`).
- A wiped member signed a round again, because the one member that held its block still lacked that block's
  ancestors and did not show it (`4fa8b4c`).
- In a group split by four faulty members, installing the other side's checkpoint made a peer panic (`da8b432`).

The outside checker then found what both simulators had missed: a group that stopped for good. The fix that shows a
member its own unplaced blocks also showed a former flooder its junk for far future rounds. It took those as signed and
never made another block, so the next single fault left no quorum. The simulators never failed a second member after the
first had mended; the group's own now ends every run that way. An unplaced block now counts only within K2's bound,
and only if its links agree with what the others signed.

## Memory under overload

In an overloaded run on 40 machines the hot members grew to 2.5 GB, with turns of up to 2.6 s. Reading the code showed
bounds by count and not by size, on old blocks and on uncertified commits; a tick that executed any backlog whole; and
a stalled member that asked all three others for the blocks already on their way. All three changed in `bbfd195`. We
did not measure how much of the growth each had caused.

## A former liar's own junk

The outside checker stopped groups for good by having one member flood, and another forge up to a minute later. The
first guess was that the flooder's junk for future rounds made the others treat it as a liar. The four logs showed
something else. The others had handed the junk back to its author (K1). Its invented ancestors stopped mattering once
its round was decided, so it joined the author's DAG, and the author built on it because it had seen it before its true
block. The others refuse a twin from its author, so with the forger's blocks refused too there was no quorum.

Two keys had signed twins, which is past the promise, but a member that has mended need not make it so. An own block that
comes back now ranks after one made here. Three scenarios with a whole group did not hit the one-round window. A test
that feeds one member by hand does.
