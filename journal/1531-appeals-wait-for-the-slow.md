# An appeal waits for a slow partner

## The problem

With 480 wide sweeps a second on forty machines, two thirds of all takers failed and locks lasted 21 s. Each participant of a fill that was 2.5 s old appealed to every group, and sent each other participant a Decided of 3.4 kB. That made more fills late.

A first trial put appeals off while the partner had *said* anything, until 6 s. It ended the collapse, and broke two tests: a partner that talks and never answers held a lock past 10 s, and so did distant groups.

## The rule

An appeal is put off while each group whose word it needs is in reach, and **has yet to acknowledge our stance**. A stream is applied in order, so a sound group that has acknowledged a stance has answered it. In a star a Ready group waits for the home while that is in reach, and the home appeals for all.

It is put off **only as far as leaves the appeal its time.** That is 10 s, less each round trip that the appeal needs, at twice the usual least. With round trips of 300 ms a sweep waits until 6.2 s. With 1.1 s it does not wait at all, so distant groups keep their old locks.

The least round trip gains 1 ms a second, so an overload does not shorten the wait. It is the median over all links, so no partner can move it.

Only a timer moves. No message, mark or row changes, so groups of formats 7 and 8 sit on each other's panels as before. The model lets any timer fire at any moment, and so covers every such delay. Its 14 large checks pass too. It does not judge *how long* a lock lasts. The engine's tests do.

## Figures

The scenes are those of [1530](1530-slow-is-not-out-of-reach.md). Four overloads with sweeps, with all other rules on:

| | Filled | Appeals | Books down | Longest lock, s |
|---|---|---|---|---|
| Appeals by the clock | 8,137 | 10,211 | 20 | 13.4 |
| Put off | 15,334 | 151 | 0 | 7.6 |

The longest lock with two of a sweep's groups out, in 100 to 150 seeds of `distance.rs`:

| A hop, ms | By the clock | Put off |
|---|---|---|
| 300 | Not run | 7.9 s |
| 500 | 8.7 s | 8.7 s |
| 700 | 11.2 s | 11.2 s |

## What was tried

| Option | Result |
|---|---|
| A pair waits for any partner that is in reach | A group that had never had the Open kept a failed sweep's picks out of the book for seconds, and a sale missed its bid. Hence the test of the acknowledgement. |
| A group that has given up also waits for the home | 3,363 appeals against 2,964, and the same fills. Dropped. |
| No latest time at all, or none while most links are slow | The worst scene still had a lock of 17.5 s. **We had guessed that fills reached their latest time together.** In fact the hub had been let in so many sweeps that it fell silent. Refusing those sooner mended it. |
| Wait only for a partner that has sent no mark | Not built. It could send its first after ours. |

## What it costs

A partner that talks and stalls holds a lock for up to 10 s, and not 3.5. One that [stalls and then outbids](bugs/partner-that-feigns-slowness-and-outbids.md) now passes 10 s. A true stall of the hub still brings a burst of appeals.

**On a starved host, real peers [held locks for longer](bugs/slow-sweeps-appeal-and-collapse.md) than before,** and past 10 s. The simulator did not show that.

## The cases that were never forgotten

There was no leak. With hops of 700 ms or more, some seeds ended with cases kept and no timer. But the test looked 10 s after the healing, and stopped at the first group that had any. That was a panel group, which rightly has no timer while a Forget is on its way.

A case goes only after its streams' repair, its appeal, its Decided, that one's acknowledgement and its Forget. Given more time, all of 100 seeds at each of 700 and 800 ms were quiet within 2.7 s more, under the old rule and the new. `the_panel_forgets_every_case_however_slow_the_links` keeps it so.
