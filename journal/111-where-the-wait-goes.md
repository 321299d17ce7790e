# Where a taker's wait goes

## The problem

Each peer timed its own stages, so nobody could say what the slowest 1% of takers had waited for. Every peer now notes when
the same one order in eight passes it, and `replay` joins those notes (`0031abc`). The first version sampled by admit-by time, to
save a hash. It found nothing, because `replay` rounds that time up to an odd number.

All runs here and in [112](112-pacing-is-a-flat-trade.md) are full release builds on one 32-core virtual machine: 96 peers on 16
pairs of cores, 24 assets, 12,000 actions and 2,700 fills a second, for 10 s. *Dear* runs add 150 µs of CPU to each send. Figures
are the taker's p50 / p99 in ms, **one run each**. On a calm host three runs of one setting gave a p99 of 118, 121 and 121. On a noisy
one the builds were up to nine times as slow, and we threw those runs away.

## What it showed

Dear, before orders were sealed, with a fixed interval of 16 ms and shorter rests on links, which is the *reference* below:

| ms | To and from the client | Routes | Queues | Commits | Certificates | All |
|---|---|---|---|---|---|---|
| Median | 5 | 8 | 19 | 27 | 5 | 63 |
| Slowest 8% | 8 | 14 | 23 | 52 | 10 | 107 |

We had expected the queues to make the tail. They hardly grow. The commits double, in quiet groups too, during the bursts.

- **The hosts were 75% busy** in a dear run, and 90% in a burst, with the hub's at 100%. Signatures were 8 of 23 busy cores, and the sends' added cost 6.5.
- **Two thirds of a peer's signature checks are of inputs**, in batches too small to be cheap. Blocks and headers are most of the rest.
- **A sync took 0.8 to 1.3 ms.** With the data in memory a quiet group's commit fell from 7 ms to 4.5. On this file system a sync is
  three operations: data, inode and flush. `O_DSYNC` made the same three, and took 275 to 313 µs against 310 to 362 on an idle disk.

## What was tried

| Dear | Wait | CPU, µs an action | Kept |
|---|---|---|---|
| Reference | 63 / 118, 63 / 121, 62 / 121 | 1,410 | |
| No thread for commits or syncs | 57 / 104 | 1,365 | In part |
| Every sync on its thread | 62 / 120 | 1,426 | No |
| Scheduler slices of 0.3 ms; of 20 ms | 62 / 129; 63 / 119 | 1,411; 1,398 | No |
| Never signing with the vote; always | 62 / 117; 61 / 122 | 1,394; 1,425 | Left as it was |
| The spare polls every 40 ms | 59 / 108 | 1,399 | No: at 50 ms, later, 170 against 161 |

A wake-up on a busy pair of cores costs more than a modest commit. So the event loop now executes commits of up to 64 KiB, and
syncs until it is 60% busy (`cde1ba2`). With sealed orders that gave 129 against 132, and 161 against 168 when dear, with 3 to 4% less
CPU. We did not go all the way, because the second thread won on two-core machines with commits that we reckon were larger ([09](09-the-hot-group.md)).

The same commit lets an order go to its gateway at once, since ordering frames kept that link from ever being rested: 62 / 117
against 65 / 129. Two runs of the released build in that series gave a p99 of 94 and 82, so only the 2 ms off the routes' stage is sure.

The spare now checks blocks and certificates in batches (`65198e8`). They were 6% of all signature work in a profile. The runs that
were to time the change fell on the noisy host.

## Sealing

The first form of sealed orders (`a272e3e`) gave each wave a third round and a second header.

| | Released | Sealed | The same build, not sealing |
|---|---|---|---|
| Cheap sends | 48 / 94, 45 / 82 | 65 / 129 | 43 / 82 |
| Dear | 65 / 115 | 92 / 161 | 61 / 107 |

Over three sites 80 ms apart the released build gave 502 / 561, and the sealing one 379 / 493 for 58% more CPU.

So in one room and without sealing, all of this work came to about 0.93 of the released p99, for 6 to 9% more CPU. The aim was 0.7 and no more CPU. What
limits it is the CPU for each frame and signature during a burst, and three syncs in series.

Seals were then opened in the commit that orders them (`41b0e5f`). In three pairs the p99 was 104, 110 and 97 against the released build's 86, 156
and 96, for 17% more CPU. Turning sealing off took 4 ms from the median and nothing from the CPU. Between sites, intervals of 20 and 32 ms saved
under 3% of the CPU. [The manual](../docs/performance.md) has the final five pairs, which were worse: 1.22 of the released p99 in one room, and 0.83 between sites.
