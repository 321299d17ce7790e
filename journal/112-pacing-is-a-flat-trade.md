# Pacing is a flat trade

## The problem

The batch interval was a third of the wait for a fill, and that wait holds more than one interval. So each saving shortened the interval,
and was spent on more commits. We hoped that a better rule would take 30% off the p99. [111](111-where-the-wait-goes.md) describes the runs.

## No interval does that

| Fixed interval | Cheap sends | CPU, µs | Dear | CPU, µs |
|---|---|---|---|---|
| 4 ms | 52 / 106 | 1,338 | | |
| 8 ms | 58 / 117 | 1,198 | | |
| 10 ms | | | 64 / 136 | 1,558 |
| 16 ms | | | 63 / 121 | 1,414 |
| 20 ms, and two intervals of credit | | | 64 / 119 | 1,339 |
| The old rule | 62 / 134, 46 / 90 | 970 to 994 | 68 / 121 | 1,344 |

The cheap column is from a restless host, as the old rule's two runs show. In the dear column, what leaves the queues goes into the commits.
An earlier dear run at 10 ms, before headers were signed with the vote, gave 110 / 197.

Other shapes did no better. They are in `trials/pacing.patch`, which applies to `b95d4dd`.

| Idea | Result | Against |
|---|---|---|
| Only fills' steps open a wave, so that hub and partners take turns | 62 / 127 | 63 / 121 |
| The hub carries inputs in every round | 61 / 119 | 63 / 121 |
| Members time the next wave from their vote, open it together, and check inputs only then | 45 / 78 | 39 / 75, with cheap sends |

We had reckoned that the last would save a hop and a sync in most commits. The commits' stage grew from 15 ms to 17. Its three parts were
also run one by one, but on the noisy host.

## What was chosen

The interval follows the queueing within the group, as before. A group that is not a hub also waits as long as its partners take to answer
a claim (`3289462`). That is the time to a reply, less the group's own measured queue, commit and certificate, so its own interval is left
out. A hub follows nobody, which breaks the other loop.

| With sealed orders | Old rule | New rule | New, with queueing alone |
|---|---|---|---|
| Cheap sends | 77 / 150; CPU 1,116 | 68 / 132; 1,157 | |
| Dear | 103 / 178; 1,386 | 93 / 168; 1,455 | |
| 28,000 actions a second | 155 / 288; 626 | 145 / 289; 642 | 166 / 358; 720 |

The new rule's runs include the spare's batches, and in the last row the changes to threads. Queueing alone would be simpler, but it loses
once the hub struggles, as it did in [08](08-the-beat.md).

Two other signals were only argued. A pace that the hub announces lets one liar slow everyone. The gap between the hub's headers is
certified, but it halves or doubles with the number of rounds in a wave.

None of this has run on 40 separate machines, where the hub has 59 partners and not 23.
