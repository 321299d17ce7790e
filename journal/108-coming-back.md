# Coming back

All runs here are of builds without whole-program optimisation, on 32 cores shared with other work, at load averages of 35 to 95. One run each.

## The backlog of an outage

The busiest of four groups was killed for 55 s under 8,000 actions a second:

    harbourline replay gen:assets=4,rate=8000,seconds=61,fault=kill,victims=group,window-at=5,window=55 --patience 9

The trace ends 1 s after the restart, so `unanswered` counts what is left 10 s after it. In a longer run with a minute's patience, 86,365 actions never got an answer.

We first suspected the clients' budget for copies. The larger cause was the ledger. It says `Never` for 20 s of group time after an action's admit-by time, and the outage had used those up, so the answer was `Forgotten`.
Its memory now ages only in seconds that have commits (`b170048`). A longer fixed retention would cost every busy group memory, and still fail a longer outage.

The budget was the second cause. A copy earned two more only if it was answered promptly and its request was four timeouts old. The backlog raised the timeout to 3 s, so the youngest requests went at ten a second.

| Change | Unanswered after 10 s |
|---|---|
| The ledger's memory alone | 42,775 |
| And credit for late answers too | Thousands were still left after 20 s. Thrown away. |
| And sending the request again in place of reads of its fate | Quicker in bulk, with the same slow end. Thrown away. |
| A window of 4,096 copies of requests known to be lost | 10,178, and members refused work as overloaded |
| A window of 2,048 (chosen) | 31. In a second run with more patience all were answered, the oldest 7.8 s after the restart. |

The 10 s count from the restart, not from the group being ready. New orders in the first second had a p99 of 0.6 to 2.5 s. In the simulator, at 100 orders a second, the backlog is gone in 0.6 s.

A request first counted as lost only once one sent 3 s later was answered. An existing test of a short outage failed on that, so after a silence any later answer will do.

## A restart during a transfer

A member could begin afresh once in 20 s. After that, chunks counted as repeats and came at 2 MB a second, which by reading explains a rejoin of 22 s. It may now do so six times in a row.
Keeping fetched chunks on disk would save at most one transfer's time, and was not built.

## Five million offers

A member replayed 4.3 million offers in 7 s. The profile was flat, with no function over 6%, so we bounded the log and left the replay alone. Six times a checkpoint of 331 MB would have been 2 GB.
Now the log and a third of the checkpoint add up to 224 MiB. For the 44 MB state of [28](28-restart-time.md) that is 220 MB where it was 264. We did not measure what that does to the tail at peak.

With that checkpoint and 396,000 inputs after it, all four members were started at once at a load average of 92. Loading took 4.5 s of CPU and the replay 6 s, and they were active after 15.3 s.
That run was not at the top of the sawtooth. The log's floor was then half of the checkpoint, which would have allowed 165 MB, so we lowered it to a third, which allows 125.
