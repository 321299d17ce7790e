# Never signing twice

## The problem

One seed in 100,000 (76141 at `5e4ca25`) had an honest member sign a round twice, after a corrupt disk and then an old
one. We guessed that the first recovery had left the disk looking whole, so that the second trusted it. That hole was
real, but it was not this failure.

The trace showed that the member had fetched every block up to round 174, and executed them on its second thread only up
to round 68. Its DAG was level with the group's, so it took itself to be caught up and signed rounds 70 to 80. The others
dropped those as too late. After the next restart all three truthfully had no block of its beyond 69, and it signed 70
again. Nobody held both blocks, so no history was at risk. But K1 rested on "the others still have what they heard",
and that is false in five places: a late block, a later epoch, a full waiting room, a replay, and an installed checkpoint.

## Hunting the kind

The simulator drew two lost disks close together only by chance. A new kind of fault restarts one member two to five times,
each a few to a few hundred message delays after the last, on a kept, empty, corrupt, old or recently copied disk.
`--only` draws nothing else.

| `harbourline sim --seeds 0..6000` | Before (`aaec3e0`) | After (`a37b1e5`) |
|---|---|---|
| `--only relapse` | 43 sign twice | 0 |
| `--only relapse,split` | 27 sign twice | 0 |

We did not trace those 70. Listing every way in which a signed block can be unknown at the next start gave four holes,
and each now has a test:

| Hole | Fix |
|---|---|
| It signs rounds that the group has long decided. | An answer states the sender's decided round, and counts only once the member is there. |
| A member heard the block and dropped it. | Members remember each author's highest head, kept or not, and hand it back. |
| The block is still in flight when all three answer. | A member that knows of a loss stays above its fence even then. |
| The fetched blocks make the disk look whole at the next restart. | The doubt is marked on disk until a new block is. |

A fifth showed in reading: an epoch's first round needs no parents, so the fence must cover it. And a newcomer took its
seat's old blocks for its own, and so waited for ever for a third answer.

## Choices

- **A claim or a proof.** "Your highest round was 90" would be shorter than a signed head, but a liar could then make an
  honest member pass over a round that the group needs. A head carries the member's own signature. The two rounds in a
  testimony need no proof, because a false one is merely never reached.
- **Count an answer when nothing is left to execute** was the first design for the first hole. A busy member may never be
  idle, and a full waiting room can drop part of an answer unseen. A stated round has neither fault.
- **Passing the fence in a quiet group.** The member cannot start a round itself, so it asks the others to. That takes
  two message delays and one wave.
- **Never lifting the fence** would stop a group for good in which two disks were damaged at once. With all three
  testimonies it is lifted after 3 s.
- **Where the mark lives.** A log entry would be pruned, and could reach the disk after a fetched checkpoint, which has its
  own queue. It is a file, written before any later operation starts. A gap in the log becomes the mark once, and is then
  accepted; otherwise old damage would be found at each start until it was pruned, which in a quiet group is never.
- **A damaged disk with two answers** used to sign after 3 s. It now waits for the third, and an operator can overrule that.

The first version cleared the mark only when a block was synced after the fence had been decided. In a quiet group no such
block comes. The scenario caught it once the replay's timing changed (`e49691b`).

## What is left

If a disk loses only blocks that one member heard, and that member is silent, the two others and the disk all agree on a
past without them. A power cut after which one member never returns looks exactly the same, and there the member must
sign. Telling two members before each block would close it, at a round trip for every round. We left it: the member is
then the group's one fault, which the commit rule tolerates. [Entry 29](29-two-copies-of-one-disk.md) says how the simulator's check came to tell this case from the rest.

It met it once in 8,000 seeds of `--only relapse,split,power-cut,loss`, where it was avoidable. The third member was there,
but had dropped the request during its own replay, and the wait was 0.1 s. A request now outlasts the replay. The wait is
0.5 s, or 3 s if the third is connected. Only a group that has already stopped pays for that.
