# A check from outside

## The problem

The simulator and the auditor were written beside the peers, and use their types. A wrong belief that they share
passes both. The checker was therefore written by a model that read the requirements, the manual and `--help`, and none of
the peers' source or this journal.

## Choices

These were reasoned, not measured against each other.

| Choice | Instead of | Why |
|---|---|---|
| Its own decoder and verifier, from formats.md | The client library, or the API's JSON | The library shares the peers' types, and the JSON is only a broker's word. It also tests the page: the first run decoded every record. |
| The final state is each account's history | Each group's whole history | The cost follows the checker's own trading, so it can run beside the peak load. It cannot see price-time priority, which stays with the audit. |
| A route to a gateway that does not exist | nftables, or the peers' own filter | Packets vanish in silence and in one direction, below the product, with only `ip`. |
| The faulty member changes every few seconds | One bad seat for the whole run | A member that has mended must count as sound again. This is what found the fault below. |
| Outages are stated, and excuse only time limits | Inferring them from failed reads | A stopped group would then excuse itself. |

## What it found

**A group stopped for ever.** Seeds 2 and 3, of 150 s each, stopped three groups between them. All four members said
that they were ready, at one height, with no lag, and refused everything as overloaded ten minutes after the last
fault. A member that had flooded was handed back its own junk blocks from far-off rounds, took them as signed, and never
made a block again. The group went on with three, so nothing showed until another member failed. 05e83df fixes it, with
a test, and the same seeds then passed. A sweep of 100,000 simulator seeds had not found it, because the simulator did not fail a second member after
the first had mended.

My first guesses were wrong: that a former liar stayed shunned, or that a peer said "ready" before it voted. Each stall
began as a lie began, which pointed at the wrong fault; the cause lay up to a minute earlier. The first 60 s run and
the 30 s run in the tests both passed with this fault in place.

The stall also showed a hole in the checker. A stopped group with no open fill broke no time limit, and only failed the
last reads, after many minutes. "Groups keep working" was added for it.

**A former forger stayed "catching up".** Once, at 05e83df with the F5 patch below, a member began to forge a second
after another stopped flooding. It was still not ready 60 s after it stopped lying. The other three went on, and no
answer was wrong. 703bb03 then fixed other stalls of a former liar. This one did not come again in the runs below,
which had the same seed among them, but its cause was not traced.

**Two liars in turn could stop a group.** Each run is 150 s, and the test and seeds stayed the same:

| Commit | Seeds | Seeds in which a group stopped |
|---|---|---|
| 05e83df | 2 to 4 | None |
| d453fa7 | 2 to 5 | 5 |
| 8795f4e | 1 to 6 | 3, 6 |
| b7475ba | 1 to 6 | 1, 2 |
| c2ddd3b | 1 to 12 | None |

Each time one member had flooded, and another began to forge or equivocate 7 to 55 s later. In the first case the members
held evidence of three equivocators in two adjacent rounds, and the stall survived a restart of all four. A flooder signs
junk for future rounds, so it is still a liar in those rounds after it has stopped. b7475ba closed one such path
([24](24-recovery.md)), but the rate did not fall. c2ddd3b removes the cause: a member that has kept up forgets a
block from far ahead after half a second, so the junk is gone before its round comes.

Only after these failures did the manual say that a liar counts until its key is replaced. I then added `--one-liar`,
which keeps to that wording, and seeds 1 to 6 passed with it at b7475ba. It is the milder test, so the default stays
as it was. The 30 s run in the tests is the default kind.

**Two actions were pending for over 10 s, and that is open.** In seeds 8 and 9 at c2ddd3b, one action each waited 10.7 and
10.9 s with no outage. Both fell in the same 20 s, while a build at raised priority and other work held the machine at a
load of about 100 on 32 cores. Starvation is the likely cause, but it was not traced, and the runs were not repeated.

**A balance reading was taken in the middle of a commit.** One said sequence 4, free 0 and escrowed 70, while the
`Account` record of sequence 4 said 70 and 0: an order earlier in the reading's own commit had escrowed the money. It was
newer than its number, never older. I first let the check allow that. The peers were then changed to answer reads after
a commit's statements, and the check now demands the statement exactly; it flags 9 readings in a record from before.

**Gaps in the manual.** It did not say how to inject a fault, what a key file holds, or what the panel's steps
contain. All three are there now. I also read C1 as giving each result a new place, and got 204 false alarms in the
first run: a queued claim keeps its place.

**On separate machines** the checker found nothing, in 15 minutes at an early commit, 30 at d6fa8b5 and 30 at 3d06c27.
The runs had power cuts, partitions, packet loss and slow disks, but no liars; every fault that it found needed a liar, a
mid-commit read or a starved machine. The run beside the peak load had no faults.

## Can it fail?

Each check rejects a doctored copy of a real record, in `crates/checker/tests/outside`. Patches from
`crates/sim/planted`, chosen by name and not read, gave:

| Planted bug | Run | Caught by |
|---|---|---|
| O1-run-a-repeat | Seed 1, 20 s, faults | once, as signed: 18 actions with several answers. Peers also stopped on their own overfill assertion. |
| O5-forget-an-early-cancel | Seed 1, 10 s, no faults | nothing after a cancel: 15 orders |
| P1-never-appeal | Seed 1, 55 s, faults | pending at most 10 s: 52 breaches, the first of 13.5 s |
| F5-abort-on-one-give-up | Seed 1, 55 s, faults | **Missed.** Only 13 actions ended as aborted, and presumably none met the race that the bug needs. Rare interleavings remain the job of the simulator and the model checks. |
