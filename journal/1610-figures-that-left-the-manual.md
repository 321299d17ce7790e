# Figures that left the manual

**The problem.** The README's headline came from three good runs of 15 s, on a build from just before release 0.7.0. The same load on the release itself then had 8% of all actions refused, twice, and wide sweeps collapsed the network. The manual also told of earlier builds, and one table timed a Python client that no longer exists.

**The choice.** [Performance](../docs/performance.md) now leads with the release's own runs, and says how far sets of machines differ. Giving both sets side by side was the other way, but a reader takes the better one for the answer. The rest is kept here. Waits are p50 / p99 in ms, and brackets give the share of takers that were refused.

## `2d8877ee` against release 0.6.0, at the peak

These ran on 40 two-core machines, for 15 s each. Each line is one pair of runs, with the same load.

| Where | Taker | An edit that takes | Cancel | Release 0.6.0's taker |
|---|---|---|---|---|
| Three sites, 80 ms apart | 695 / 1,815 (none) | 1,087 / 2,339 | 707 / 1,655 | 2,523 / 15,499 (50%) |
| | 635 / 1,077 (none) | 1,024 / 1,575 | 655 / 1,085 | 2,945 / 15,925 (47%) |
| | 730 / 2,552 (0.1%) | 1,130 / 3,170 | 745 / 1,982 | 2,638 / 15,516 (56%) |
| One room | 597 / 2,597 (6%) | 907 / 3,084 | 477 / 1,473 | 1,462 / 15,106 (44%) |
| | 516 / 2,490 (13%) | 971 / 3,351 | 450 / 1,300 | 1,915 / 16,466 (59%) |
| | 541 / 3,801 (25%) | 1,120 / 4,489 | 560 / 2,400 | 1,907 / 15,221 (49%) |

Between sites, 210 to 2,819 of all actions were refused as `overloaded`, nearly all of them makers'. The peers used 0.68 to 0.84 of release 0.6.0's processor time, and made three times its fills. The largest had 399 to 431 MB of memory.

**Two cores leave the busiest group little slack, so give its members more.** When one of its machines lost a third to half of its time to its host, 5 to 57% of takers were refused, in five runs of builds with the profile `timing`. Machines without AVX-512 refused some takers even at 28,000 a second. [The journal](1490-the-release-on-forty-machines.md) has those runs, and where the time goes.

"Release 0.6.0" is `d6cc0508`, which has that release's peers and the standard load. The two ran in turn, with the manual's command and `seed=4501`. The sites, the room and the ten minutes each had machines of their own.

## Other loads on `2d8877ee`

These are on 40 two-core machines at three sites, at the peak unless the line says otherwise. Each figure is one run.

| Load | Taker |
|---|---|
| Half the peak | 583 / 1,518, 507 / 838 and 578 / 977 (none) |
| 0.1% of packets lost between sites, with packets of up to 60,000 bytes | 856 / 1,898 (under 0.1%) |
| Twice the peak | 1,855 / 9,175 (54%) |
| Ten minutes, with 2 million offers in the books | 1,149 / 4,678 (15%) |
| A member of the busiest group is paused for 6 s: before | 750 / 3,285 (1%) |
| Meanwhile; just after | 1,706 / 3,625 (3%); 1,446 / 3,199 (4%) |
| Three times the load for 5 s: before | 1,005 / 2,245 (none) |
| Meanwhile; just after; later | 1,907 / 8,700 (47%); 1,200 / 3,564 (24%); 1,235 / 2,843 (1%) |

In the ten minutes, the worst minute's usual p99 was 1.14 times the first's, and the largest peer reached 1,426 MB. A power cut that is soon followed by a partition [stopped the busiest group for 14 to 40 s](bugs/cut-after-a-restart-stops-the-hub.md).

## With cores to spare

"This release" is 0.7.0. On one 32-core machine, in three runs each, with the profile `timing`. [The journal](1480-the-scenes.md) has the commands, and runs with slow hosts and disks.

| Load | This release | Release 0.6.0 |
|---|---|---|
| 1,000 actions a second at three sites: taker | 392 / 473, 388 / 455, 385 / 450 | 410 / 628, 409 / 627, 424 / 650 |
| The same: cancel | 406 / 599, 402 / 596, 396 / 585 | 412 / 674, 414 / 676, 432 / 744 |
| 30,000 a second in one room: a taker's p99 | 208 to 419 | 624 to 1,266 |
| The same: the busiest member's time for an action | 17 to 21 µs | 23 to 30 µs |

## Calls of the Python client that had its own protocol code

From one run of `9b3bfee`, at [the manual's three sizes](../docs/calls.md#one-call-at-a-time). The long history was spent mostly in decoding and verifying. The client on the Rust core has not been timed so.

| Call | Python | CCXT |
|---|---|---|
| balances | 15 / 12 / 11 | 15 / 10 / 9 |
| book, 100 levels | 12 / 11 / 11 | 11 / 10 / 10 |
| book, 1,000 levels | 12 / 17 / 15 | 9 / 16 / 12 |
| all open orders | 13 / 39 / 282 | 15 / 43 / 469 |
| ticker | 10 / 10 / 12 | 10 / 10 / 13 |
| a day's candle | 9 / 10 / 12 | 9 / 10 / 12 |
| last 100 trades | 19 / 43 / 32 | 18 / 45 / 29 |
| my last 100 trades | 31 / 105 / 100 | 30 / 109 / 99 |
| all history | 11 / 40 / 527 |  |
| one order | 8 / 8 / 9 | 9 / 8 / 9 |
| place | 11 / 11 / 10 | 9 / 9 / 10 |
| replace | 18 / 20 / 28 | 18 / 18 / 15 |
| reduce | 30 / 31 / 30 | 31 / 31 / 24 |
| cancel | 30 / 30 / 28 | 30 / 31 / 29 |
| fill | 24 / 24 / 22 | 21 / 19 / 20 |
| take | 26 / 24 / 23 |  |
| sweep | 24 / 22 / 20 |  |
| transfer | 23 / 20 / 21 | 24 / 20 / 21 |
| cancel all, other market | 34 / 32 / 33 | 34 / 32 / 33 |

## A disk's sizes

The manual's 200, 20 and 3 GB a day were measured before the one book. The simulator counts [26% more bytes of history in a quiet network, and 40% more in a busy one](bugs/one-book-writes-more.md). The manual's table is now the old one times 1.4, with its times for fetching. Nobody has measured it on peers again.

## Release 0.7.0 on forty machines

These were of a release build. The run without AVX-512 had the profile `timing`, and the ten minutes were of `2d8877ee`. [1640](1640-format-8-on-forty-machines.md) took their place.

### At the peak

These ran on 40 two-core machines with AVX-512, for 15 s each. Each figure is one run.

| Where | Taker | Takers failed | All actions failed |
|---|---|---|---|
| Three sites, 80 ms apart | 1,217 / 2,908 | 1.8% | 8% |
| The same again | 1,143 / 3,326 | 2.5% | 8% |
| The same, with eight cores for the busiest group's hosts | 776 / 3,379 | 0.2% | 1.2% |
| Three sites, on machines without AVX-512 | 1,157 / 4,809 | 21% | Not counted |
| One room | 378 / 2,650 | 3.7% | 9% |

**So two-core machines do not carry the peak. Give the busiest group's members more.** Much depends on the set of machines: [others](1610-figures-that-left-the-manual.md) have refused from none to a quarter of takers, and up to 57% beside a slow host. Without AVX-512, some takers fail even at 28,000 a second.

### Other loads

These are on the same machines at three sites, at the peak unless the line says otherwise. Those marked † use traces from another generator, which have no edits.

| Load | Taker | Takers failed | Longest lock, s |
|---|---|---|---|
| No edits | 616 / 1,364 | None | 1.2 |
| Races of 300 takers for one offer† | 548 / 847 | None | 0.8 |
| No edits, and 480 wide sweeps a second | 1,907 / 27,034 | **67%** | **20.8** |
| The same, with eight cores for the busiest group's hosts | 651 / 7,315 | 9% | 9.2 |
| Half the peak, and 240 wide sweeps a second | 538 / 1,040 | None | 2.1 |
| Twice the peak, with eight cores for those hosts | 1,266 / 5,833 | 25% | 4.1 |
| A crash in price triples the load†: meanwhile; afterwards | 1,901 / 8,864; 799 / 2,712 | 67%; 6% | 4.4 |
| Ten minutes, with 2 million offers in the books, on other machines | 1,149 / 4,678 | 15% | Not counted |

In the ten minutes, the worst minute's usual p99 was 1.14 times the first's. The largest peer reached 1,426 MB of memory, against about 400 in a short run.

### Faults

| Fault | Load | What happened |
|---|---|---|
| 2% of peers pause for 30 s; members lie; disks are wiped or old | Half the peak | None of 192,000 takers failed, and their p99 stayed under 900. |
| Six members of six groups are killed for 5 s | Half the peak | For those 5 s, 28 to 63% of all takers failed. |
| A small group is cut off for 13 s | Half the peak | Its takers waited up to 19.6 s for an answer. No other group's lock lasted over 3.9 s. |
| A member of the busiest group restarts, and another is then cut off for 6 s | 28,000 a second | Trade was lost for 24 s, and a lock lasted 10.1 s. |
