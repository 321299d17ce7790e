# What is left of an overload

## Problem

On 40 small machines, takers were refused when members paused, restarted or stalled. Nobody knew whether that was a fault or a lack of cores.

## Faults on slow processors

The simulator ran six groups at three sites, with 100 takers a second until 12 s after each fault. A cell has the takers that got no fill, of 1,400 to 2,000. Speeds are in kB a second of input for each peer.

| | No limit | 1,000 | 600 | 400 | 330 | 290 |
|---|---|---|---|---|---|---|
| No fault | 0 | 0 | 0 | 0 | 0 | 0 |
| Its median wait, ms | 299 | 310 | 340 | 562 | 891 | 1,210 |
| One member pauses for 6 s | 0 | 0 | 0 | 0 | 0 | 779 |
| One of each group does | 0 | 0 | 0 | 0 | 90 | 361 |
| One restarts after 6 s | 0 | 0 | 0 | 0 | 0 | 888 |
| The busiest group stalls for 1.5 s | 0 | 0 | 6 | 94 | 593 | 852 |
| Two groups are cut apart for 1.3 s | 0 | 0 | 0 | 0 | 0 | 13 |

The last two columns were run after groups had stopped guessing their commits, and the others before.

So with processors to spare, none of these faults costs a fill. Close to capacity they do, and **the loss goes on for as long as the load does**. That much is a fault. Nine in ten of those takers were let in and then failed in the ledger, so brokers shed too little.
The suspect is the brokers' allowance for a slow spell, which lets answers be 1 s late for 30 s, where a fill has only 2 s. The windows' floors also weigh more here than on real peers, which are far faster.
It is open, and `drill/strain.rs` has an expected failure for each fault.

## Shedding more, which failed

The same scene ran until 20 s after the fault, at 300 kB a second. A cell has the takers that got no fill, and in brackets those among the last 400.

| Brokers' windows | A pause | A stall |
|---|---|---|
| As they are | 354 (0) | 1,334 (207) |
| No allowance for a slow spell | 371 (0) | 1,150 (34) |
| Nor one for chance | 426 (23) | 860 (114) |
| The usual rate is forgotten in 3 s, not 30 | 372 (27) | 1,263 (152) |
| Halved by each answer that took over 2 s | 501 (53) | 848 (51) |
| The same at 1.4 s | 555 (109) | 1,341 (319) |
| The same at 1 s | 392 (30) | 1,293 (271) |
| At 1.4 s, with no allowance for chance | 86 (0) | 346 (2) |

So the suspect was wrong: without the slow spell, about as much is lost. Only the last row helps, which points at the floor of 10 orders for each of 24 brokers. That is 2.4 s of this load.
It was not kept. At 290 kB a second it lost 30 takers with no fault, where today's windows lose none. Its fixed 1.4 s would also narrow every window on a slow link.

## The same faults on real peers

48 peers ran on one 32-core machine, at three sites 80 ms apart, with 24,000 offers and cancels a second. That took about a third of the cores, so it is not the most that they hold.

```sh
harbourline trace --seed 6301 --assets 12 --traders 200000 --resting 50000 --rate 24000 --seconds 16 --window-at 3 --window 6 TROUBLE -o trace.jsonl
harbourline replay trace.jsonl --as-founded --sites 3 --site-delay-ms 40 --dir run --report report.json
```

Each cell has the range of three runs, in ms.

| Trouble | | Format 5 | `c1578ce7` |
|---|---|---|---|
| `--fault pause --victims each-group` | Takers' p99 during it | 700 to 814 | 743 to 994 |
| | Just after | 520 to 554 | 612 to 691 |
| | The slowest, sent just before | 1,626 to 1,896 | 1,823 to 2,302 |
| `--fault kill --victims two-percent` | Takers' p99 while it catches up | 483 to 501 | 589 to 626 |
| `--sweep-rate 20` | Takers' p99 | 483 to 493 | 677 to 919 |
| | Lone sweeps' p50 | 578 to 584 | 767 to 805 |

In all 18 runs, none of 53,121 takers was refused but for lack of offers. All 84 lone sweeps filled, and so did one in each of 37 sets of rivals.
So with cores to spare, neither format shows the refusals, lost sweeps or waits of 15 s that 40 two-core machines did.

## Tried, and not kept

These are the simulated surges. A cell has cancels' p99 in ms at 860 to 940 actions a second, and the takers filled at 2,960 to 3,040.

| | Cancels | Takers |
|---|---|---|
| Before these trials | 915 to 1,230 | 425 to 496 |
| No allowance for chance once a line is 300 ms long | 905 to 1,198 | 395 to 469 |
| A line stretches its window by 10%, and not 15% | 893 to 1,220 | 432 to 445 |
| The usual rate is learnt only at half of the allowed wait | 856 to 1,202 | 399 to 477 |
| The line's wait comes off the slow spell | 881 to 1,097 | 415 to 529 |
| The same, four times as fast | 867 to 1,176 | 399 to 454 |
| As it is, with [a client that keeps to a moving line](bugs/sim-sound-group-looks-crowded.md) | 913 to 1,127 | 391 to 547 |

No row stands out from the spread. The last but one passes both surge tests at their own rates, but only by chance, and was not kept for that. It could also feed itself in a failover: a line narrows the window, which lengthens the line.

## The limit of 70%

At three times its best rate a network should fill 70% of its best, which is about 640 takers. Five neighbouring rates give 60 to 85%, and 68% in the mean. Fills come in clumps of up to 230, so one clump at the edge of the 4 s decides a run.
The mean is low because cancels are never refused. At that rate they take over two fifths of all that the groups do. The test's own run gives 62%, and is still an expected failure, now with a floor under it.
