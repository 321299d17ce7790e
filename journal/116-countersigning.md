# Countersigning

**Problem.** Between three sites 80 ms apart a taker waited for three commits, each about 100 ms with 20 more in the queue.
The third only repeats what the maker group's grant has already settled: with the grant and its Ready in hand, the home will commit
unless it has given up. A trial had three members sign that outcome at once, and gave 0.77 of the p99. It had no
model check, read nothing back after a restart, and knew nothing of handovers.

## What makes it safe

The home must never give up a fill that three members have signed, so giving up needs renunciations from a quorum.
We extended the model check before building the rest. Its members are the real `Countersigner`s, and they may see a stale ledger,
restart, lose a disk or a seat, and lie. The design passed at the first run, in at most 292,000 states for each quick check, and each of
eight planted bugs breaks it. Three of its rules came from writing out the cases beforehand:

- **A renunciation must be remembered too.** After a restart a member's ledger can be behind the point where it renounced, and it would then sign.
  One number on disk is enough.
- **A report names a memory, not a run.** The trial let a member speak only of fills that opened in its present run. After a power cut
  nobody could then give up a fill whose maker is out of reach. With a name that outlives restarts, a whole disk keeps its say and an empty one loses it.
- **The ledger, not the newcomer, forgets a seat at a handover.** Otherwise an old liar and a new one, never at fault together, make a quorum of renunciations.

The spare never signs, so it counts as having renounced and need not be woken. The price is that any one of the other three can put
takers back on the third commit. It cannot freeze anything: the other two give up without it.

## Choices

| Choice | The other way | Why |
|---|---|---|
| One signed header for each fill | The trial's batches | Members must then agree on the batch, which depends on how far each ledger has come. A fill's number also gives the records a place of their own. It costs each member a signature for each fill. |
| An ordinary extract, at a height that no commit has | A new kind of certificate | No verifier needs new code to check it. Each must only keep such heights out of history, and take the extract whole. |
| Steps go in the replica's log | A file of their own | It shares the log's syncs and its handling of torn writes. They are written again in each new segment, since old ones are pruned. |
| Each member is shown the steps by its own counterpart | The first member passes them on | That is a second long hop, and would leave about 25 ms of the gain. This was reasoned, not measured. |
| The commit's answer is still sent | Only the first | A bad signature then costs nothing but time, and a caller that needs a place in history needs no other path. |
| HTTP callers opt in | On for all | Released programs look an answer's records up by their place. |

**A wrong guess.** We first left out answers that must tell of an own offer, as too rare to matter. In generated load they are
1.1% of takers, which was just enough to keep the p99 on the third commit. They are now countersigned, and so are refusals.

## Measured

One build with its willingness forced off and on, alternately: 24 peers, 3,000 actions a second, 12 s. These are development builds on a shared
machine with a load average near 45 on 32 cores, so only the direction counts.

| Taker's p50 / p99 in ms, three seeds | Off | On |
|---|---|---|
| Three sites 80 ms apart | 349 / 439, 373 / 454, 330 / 399 | 304 / 393, 269 / 355, 272 / 367 |
| Its cancels | 131 / 293, 144 / 291, 123 / 236 | 145 / 306, 124 / 256, 127 / 251 |
| Its CPU in seconds; disk in MB | 29, 27, 28; 134 | 32, 34, 34; 202 |
| One room | 91 / 169, 31 / 115, 43 / 141 | 67 / 206, 51 / 147, 28 / 122 |

In one room the difference is lost in the noise, and it costs syncs, so it is on only where a group's round trip is over 20 ms.

## What is left between sites

Two commits, two waits for a round to start and one exchange make at least 240 ms at the median, and 280 at the tail.

- Letting every round carry inputs, whatever the batch interval, gave p99s of 338, 376, 345 and 409 against 410, 321, 333 and 412. It was not kept.
- A gtc order that does not see that it crosses rests, and is matched after five commits. That was 0.05 to 0.7% of takers, at about 500 ms.
- Locking both legs at once would take out another commit. It lets a member of the home get ahead of a claim, so it was not built.

## Checks

Half of the simulator's seeds countersign, and the auditor holds each countersigned answer against the committed one. It finds a home that gives up regardless at
seed 28, and a dropped note at seed 2. It did not find a member that forgets its steps on a restart in 1,000 seeds: that needs a hole in the stream and two restarts within 2 s.
The model check finds that one, and a test of whole peers cuts the power at that moment.
