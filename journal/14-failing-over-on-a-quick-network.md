# Failing over when a fill takes 17 ms

## The problem

The waits of [05](05-failing-over.md) were fixed: a silence, then 80 ms for a ping, and 25 ms for a slot holder. As fills became
quicker, twice the sound p99 fell below one such wait. In the drill, a censor, a delayer and a member that was cut off were already past it.
A replaying liar, which had not been timed on real processes, gave four times the sound p99.

## What was tried

The drill on 3 ms hops, as the takers' p99 over the sound p99, the moment of failure included. The sound p99 fell from 195 ms to 150
part of the way through, for other reasons.

| Step | Cut off | Censor | Delay | Note |
|---|---|---|---|---|
| Waits scaled by the median fill | 2.04 | 2.36 | 2.09 | It helps only quicker networks than this. |
| Both other routes at once, and pings at a quarter of the silence | 1.84 | 1.81 | 1.78 | Four times the pings on a slow, sound link, which a test refused. |
| Early pings only for 2 s after a route closes, and to the peer's own group | 1.80 | 1.73 | 2.07 | A delayer's late frames cancelled the pings. |
| In that time a ping needs its own answer | 1.61 | 1.55 | 1.62 | |
| The sound p99 falls to 150 | 2.14 | 1.87 | 1.96 | |
| A member that is down keeps no slot; detours outlast the fault | 1.65 | 1.81 | 1.70 | Chosen. Half of the slow orders had been at the member's *return*. |

On 40 ms hops a censor is still at 2.05, and the rest are at 1.83 or less.

Hedging every slow request at the broker was not built. A second copy is dear in the hot group, and [04](04-routes-between-groups.md)
shows where that ends. Copies go only by a detour that is still untried, so a sound network sends none.

## What went wrong

- **The replayer slowed itself.** Others echoed its old time stamps, so it measured long round trips, and stretched its beat
  and all its routes. Old stamps are now ignored. A liar that is slow on purpose, and answers pings, is still not found.
- **A fixed share of the fill time is too short on machines that stall.** The slowest recent ping is added back.
- **Early pings escaped their limit**: 92,000 in a sound 20 s at peak on 40 machines, against about 14,000 before. They now answer
  to the same rising bar as the rest. That has not been measured there.
- **A client that copied early whenever its broker was behind** sent 1,273 copies in the overload test, whose limit is 1,000. It now
  needs another broker to have answered a later request.

## On real processes

`scripts/fault-table SEED --load rate=2000,seconds=20` at `17ae2de`, on 16 cores of a quiet machine whose other 16 ran a second
replay. Seeds 27884, 30658 and 27842. Takers' p99 in ms, in the 10 s window and in the 5 s after it.

| Fault | In the window | After | Fault | In the window | After |
|---|---|---|---|---|---|
| None | 60, 54, 52 | | Censor | 59, 57, 55 | 58, 52, 52 |
| Pause | 58, 51, 52 | 73, 82, 57 | Delay | 65, 61, 54 | 53, 55, 51 |
| Kill | 60, 52, 52 | 68, 56, 59 | Forge | 66, 65, 58 | 49, 51, 44 |
| Wipe | 60, 53, 55 | 97, 70, 65 | Replay | 58, 59, 59 | 55, 55, 51 |
| Rollback | 55, 58, 54 | 92, 75, 67 | Stale book | 55, 57, 62 | 54, 52, 53 |
| Partition | 57, 57, 50 | 80, 67, 56 | Flood | 54, 49, 55 | 44, 42, 51 |
| Equivocate | 63, 62, 58 | 54, 50, 55 | | | |

With `--contests`, every count was exact under a pause, a censor, a delayer, a forger and a flooder. Lone sweeps and races for 100
stayed within 1.9 times the takers' p99. Races for one offer did not: 104 to 197 ms, or 1.6 to 2.9 times. One race in ten starts at the
very moment of failure, which is the likely cause; it was not traced.

## On 40 small machines

Those machines stall for 20 ms now and then, which one large machine does not. With the scaled waits, a slot holder's wait ran out
179, 215 and 174 times in 30 s of sound peak load on three sets, against 19, 26 and 94 before. Each time woke a spare. On the calmest set
the taker's p99 was 95 ms against 74 before, and 81 with the slot's wait set back by hand; on the other two, noise hid any difference.
So that one wait now has its full length once fills take 60 ms (`bbcc0f2`).
