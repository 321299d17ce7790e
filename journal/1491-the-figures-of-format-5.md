# The figures of format 5

These stood in the manual until format 7 was measured. They are of release 0.5.0, on a load with no edits and shared sealers, so they do not compare with [today's](../docs/performance.md). Waits are p50 / p99 in ms.

## Format 5 at the peak

240 peers on 40 two-core machines take 40,000 offers and cancels a second, and make 9,000 fills. Every run on one set of machines is shown, and a row's runs share their seeds.
Brackets count the takers refused for overload, of about 5,600 a second. The waits leave those out.

| | Format 5 | Format 4 | Format 1, last seed |
|---|---|---|---|
| Taker, three sites 80 ms apart | 403 / 628, 435 / 930, 405 / 656 | 850 / 1,602, 816 / 1,446, 967 / 1,823 | 594 / 1,116 |
| Cancel, the same | 222 / 456, 232 / 662, 221 / 432 | 377 / 990, 361 / 895, 395 / 1,139 | 214 / 627 |
| Taker, one room | 103 / 348, 102 / 229, 216 / 825 | 183 / 412, 197 / 727, 171 / 399 | 137 / 352 |
| Cancel, the same | 79 / 257, 82 / 196, 124 / 633 | 119 / 252, 120 / 495, 117 / 247 | 84 / 299 |
| Taker, one room, the slowest machine in the busiest group | 468 / 1,907 (542), 438 / 1,780 (65), 128 / 638 | 222 / 2,200 (5,151), 540 / 2,322 (7,435), 249 / 1,128 | |
| Taker, three sites, a member of every group paused for 6 s | 882 / 2,830 (1,017) | 1,034 / 3,097 (2,205) | |
| Taker, the 4 s after that | 813 / 15,319 (1,709) | 793 / 2,335 (6,142) | |
| Taker, three sites, a new market's fence or delay | 888 / 3,113 (2,405) | 931 / 3,772 (2,988) | |
| Cancel, the same | 768 / 1,876 | 784 / 9,290 | |

With no fault, a taker's p99 is 0.36 to 0.64 of format 4's between sites. **In one room it is 0.31 to 2.07, so no steady gain is shown there.**
The peers use 0.75 to 0.86 of format 4's processor time, and 1.3 to 1.5 times format 1's disk. The largest has 240 to 290 MB of memory in one room, and 320 to 400 between sites.

**Two cores leave the busiest group no slack, so give its members more.** Machines without AVX-512 did not hold the peak in any format. [The journal](460-the-release-on-forty-machines.md) has those runs.

These ran once each, in one room. In every run on this page, each action was answered and the audit passed.

| Format 5 | Taker | |
|---|---|---|
| Six races a second, of 300 takers each | 119 / 360 | 84 races had 84 winners. Racers waited 106 / 254. |
| 480 sweeps a second, of 20 offers over 8 groups | 493 / 1,778 (954) | Of 1,479 with no rival, 1,419 filled. They waited 1,339 / 2,404. |
| 2% of peers paused for 30 s | 467 / 2,249 (4,152) | No fill was pending for over 1.1 s. |
| 45 s, in which one machine of the busiest group loses power, and later another is cut off for 6 s | 142 / 722 (1) | No fill was pending for over 0.7 s. |
| Private accounts, client ids and a delay for cancels | 167 / 569 | Cancels waited 152 / 386. |
| Twice the peak, for 10 s | 545 / 4,350 (6,943) | |
| Ten minutes with 2 million offers, at `46f624e` on other machines | 231 / 1,444 (1,950) | The worst minute's usual p99 was 3.7 times the first's. |

## On one machine

48 peers on one 32-core machine take 12,000 offers and cancels a second, and make 2,700 fills. Three alternating pairs of release builds, `e491091` against `2f3e91c`, each had a fresh seed.
Accounts were public, and markets had no delay for cancels.

| | Format 4 | Format 5 |
|---|---|---|
| Taker, one room | 57 / 101, 55 / 113, 59 / 139 | 24 / 48, 24 / 47, 24 / 55 |
| Cancel, one room | 43 / 83, 43 / 84, 43 / 98 | 26 / 49, 27 / 51, 26 / 50 |
| Taker, three sites 80 ms apart | 698 / 1,098, 689 / 1,100, 690 / 1,102 | 320 / 441, 325 / 450, 320 / 446 |
| Cancel, three sites | 325 / 761, 316 / 744, 318 / 754 | 182 / 307, 183 / 313, 183 / 326 |
| Taker, sites 20, 80 and 160 ms apart | | 292 / 505 |
| Taker, five sites 80 ms apart, staggered | | 418 / 593 |

With cores to spare, a taker's p99 is 0.40 to 0.48 of format 4's, and the peers use 12 to 21% less processor time. No taker was refused for overload.

```sh
harbourline replay gen:edits=0,seed=6201,assets=12,traders=200000,resting=50000,rate=12000,fills=2700,seconds=10 --dir run --report report.json
```

Add `--sites 3 --site-delay-ms 40` for the sites.

## 1,000 peers

On one 32-core machine, 250 groups are ready after 9 s, with 1.2 times the connections that their usual routes need. A peer then has 42 MB. These are single runs, and the loads are light:

| Assets and peers | Actions a second | Taker, ms | A peer's processor time, ms a second: median; mean; most |
|---|---|---|---|
| 60 and 240 | 480 | 23 / 41 | 10; 17; 183 |
| 250 and 1,000 | 480 | 22 / 40 | 3; 6; 275 |
| 60 and 240 | 2,000 | 25 / 46 | 28; 41; 396 |
| 250 and 1,000 | 2,000 | 32 / 71 | 10; 17; 488 |

With the same load for each group, as in the first and last rows, most peers cost the same however many groups there are. A fill's path is the same too. The last row is slower, with the machine over half full.
These do grow with the groups: a member's links, by one for every three; a hub's frames; a start; and the cost of a fill that goes to the panel.

```sh
harbourline replay gen:edits=0,assets=250,traders=20000,resting=6000,warmup-rate=1000,rate=2000,seconds=10 --dir run --report report.json
```

## An upgrade

With 1.2 million accounts and 2 million offers in 8 groups, on one 32-core machine, an upgrade from format 4 stops trading for 2.7 to 2.8 s in three runs of `scripts/time-upgrade`. No load ran meanwhile. A fill in doubt adds up to 7 s. From release 0.6.0 a group also replays its log and exports a second time, which has not been timed on a quiet machine. With 2 million offers in 4 groups, a member's memory peaked at 757 MB, against 265 MB before ([the run](1220-the-one-books-gate.md#the-upgrade)).

## Where the wait goes

[`replay`](../docs/testing.md#replaying) prints the stages of the median taker and of the slowest 1%. In one room, an order's three commits are about 40% of its wait. Routes, queues and certificates share the rest.
The machines of the busiest group are near their limit, and their processor time sets the tail. [The journal](192-the-account-on-slow-machines.md) has each stage's floor.

## Overload

Past its capacity a network refuses orders before they are signed, and goes on filling the rest. 12 peers on two cores held 16,000 actions a second, with 3,568 fills. In surges of 12 s to 24,000, 36,000 and 64,000 they made 3,818, 3,477 and 3,434, and cancels' p99 was 1.3, 1.0 and 1.1 s. Those are single runs of `2f3e91c`. [The rules](../docs/protocol/gossip.md#overload) say what gives way, and [the journal](372-a-window-that-answers-earn.md) has worse runs on a busy machine.

## Method

Format 5 is a release build of `037ee7c`, and the hosts keep their default TCP settings. Formats 4 and 1 are optimised builds of `e491091` and `bc3b83e`. They ran in turn, with a fresh seed each time round.
Each machine runs six peers and their clients:

```sh
harbourline replay gen:edits=0,seed=8411,assets=60,traders=1200000,resting=200000,rate=40000,fills=9000,seconds=15 \
    --dir run --report report.json --hosts "$HOSTS" --host-index $I
```

| Row | What is added |
|---|---|
| Three sites | `--sites 3`, on a network that delays the packets between them |
| Paused | `fault=pause`, with `victims` and `window`. The waits are those in the window, the moment of failure included. |
| Races; sweeps | `races=one,race-rate=6`; `sweep-rate=480` |
| Fence or delay | `cancel_delay_ms` on the trace's markets: 1001, which means a fence, and 370 for format 4 |
| Private accounts | `--as-founded --client-ids` |

The [load](../docs/testing.md) is skewed and bursty, and `replay` gives the busiest members quiet neighbours. Market makers mark their quotes, and every other order is sealed. The markets had no delay for cancels, unless a row says so. Every market now has [a fence](../docs/fairness.md#a-delay-for-cancels) by default, which adds one exchange between its groups to a cancel's wait.
Processor time and disk include placing the opening book.

The machines are virtual and shared, their speeds differ, and their network takes a tenth of their processor time. One program's p99 can double from run to run.

[The simulator](../docs/simulator.md) counts what an action costs in frames, checks, syncs and bytes, which no machine affects.
