# The tests of overload on many seeds

## The problem

The simulator's tests of overload each had one seed, and flipped with any change. That kept [smaller blocks](1640-format-8-on-forty-machines.md#three-times-the-load) out. We ran the three that flipped most on other seeds or rates, and traced the runs that failed. The samples are smaller than we wanted, since a run takes 3 to 17 s.

| Test | On other seeds | Cause | What was done |
|---|---|---|---|
| No overload starts an appeal | With sweeps, 1 of 8 failed, and 2 of 8 once copies were dropped | [Two kinds of needless appeal](bugs/overload-starts-needless-appeals.md) | Both are fixed. None of 12 seeds fails now. |
| Waits are short 2 s after a surge | 2 of 78 runs were over 500 ms, and a test has up to six | A resting spare that is 1 to 2 s behind | It sends its clients away sooner, but [the tail is not gone](bugs/surge-leaves-windows-narrow.md). |
| Most takers fill at three times the load | Runs differ by 10%, and the limit is within that of their mean | Noise, with little margin | The test takes the mean of five such trials. |

## The spare

We had [blamed narrow windows](bugs/surge-leaves-windows-narrow.md). In both runs that we traced, the slow orders had a spare as their broker, and ended together. It was ten commits behind, and some of those took 0.4 s each. [1294](1294-a-resting-spares-turns.md) had guessed the cure. Each row has 41 or 44 rates on format 6's processors.

| A resting spare is not ready from | The longest wait, ms | Takers filled at three times the load |
|---|---|---|
| 2 s behind | 587 | 390 |
| **1 s** | 312 | 387 |
| 0.5 s | 294 | 348 |

At 0.5 s its clients crowd the working members for much of the surge. With [the new repairs](1870-after-a-stall-of-the-hub.md) as well, one run had 609 ms, so that test is an expected failure again.

## Takers that fill

The test compared the worst of three surges with one calm run, and failed so once copies were spared. It now compares the mean of five such worst ones with the mean of seven calm runs, against the same 70%. All 15 must reach the 55% that three had to. Format 6's processors give 74%, and today's 81%, so a change can still tip it.

## Blocks of 48 KiB

With the changes above they pass every test of overload but that one, on format 6's processors.

| Blocks | Calm | Surges' mean | The test's figure | On an earlier build, with 24 surges | Cancels' p99 there, ms |
|---|---|---|---|---|---|
| 128 KiB | 496 | 384 | 74% | 72% | 1,833 |
| 48 KiB | 513 | 375 | 65% | 72% | 1,608 |

So the simulator shows little harm, and [forty machines](1870-after-a-stall-of-the-hub.md) a clear gain. The difference was not traced.

## Tried on the valve, and not kept

| Trial | Gain | Why not |
|---|---|---|
| [The shared window](1780-a-valve-driven-by-load.md), on today's valve. Four seeds of each scene. | With sweeps, locks of 3.3 to 3.8 s against 4.2 to 6.0. At five times the load, cancels' p99 is 4.4 to 5.8 s against 5.0 to 6.5. | It fills 19 to 25% fewer takers. |
| A route that closes while its group asks for less has nothing sent again. Two seeds at four times the load. | Copies of requests fall from 816 to 306 kB, and from 254 to 174. | A member that truly dies then costs a timeout, and the tests of failover were not run. |

[`certificates-on-demand.patch`](1641-certificates-on-demand.md) was not run again. Its rule for copies by later routes is now in the program ([1980](1980-a-late-group-orders-each-copy-once.md)), so it no longer applies.
