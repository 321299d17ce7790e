# Format 8 on forty machines again

## The questions

Scripts on six quiet cores each showed longer waits since [claims follow the keeper's fills](1902-claims-follow-the-keepers-fills.md), which real peers had not measured.

1. What does the peak cost now, against 0.7.0?
2. Do blocks of 48 KiB still gain, now that [copies are gone](1870-after-a-stall-of-the-hub.md)?
3. Do locks stay under 10 s with wide sweeps, and when a hub member loses power and another is then cut off?

**The peak is carried, with a longer wait than 0.7.0's best. A stall of the hub now ends, in about 10 s. Small blocks are not taken. A power cut at the peak still took a lock past 10 s.**

## Method

It is [1640's](1640-format-8-on-forty-machines.md#method), on one set of machines, with the programs in turn. "Now" is `321a9963`, so it lacks the last fixes to the book, one of which [holds back more claims](bugs/purchase-passes-a-claim-that-follows.md). Until the sweeps, one host of the hub lost 0.3 to 0.6 of a core to its neighbours, in every run. The audit passed in all.

## The peak

A taker's p50 / p99 in ms, and the share that failed.

| Program | Runs | Bytes for an action |
|---|---|---|
| 0.7.0 | 633 / 1,450; 895 / 3,023 (0.3%) | 3,900 |
| Without copies, and before claims followed | 889 / 1,636 | 3,430 |
| **Now** | 944 / 2,331; 983 / 2,253 | 3,400 |
| Now, with blocks of 48 KiB | 1,511 / 3,482 (1.4%); 1,335 / 2,691 | 3,480 |

So following costs about 70 ms at the median and 650 at the p99, by one run against two. It ends a wrong price, and stays.

## Three times the load, for 5 s

| Program | Takers failed: in it, just after, later | Fills aborted | Cancels' p99 in it, s | Longest lock, s |
|---|---|---|---|---|
| 0.7.0 | 42%, 10%, 0.1% | 178 | 4.5 | 4.3 |
| **Now** | 44%, 30%, 2% | 2,626 | 5.9 | 6.0 |
| Now, with 48 KiB | 32%, 8%, 0.2% | 0 | 3.8 | 5.1 |

**Small blocks are better in a surge, and worse at the peak,** which is the main job. They also fail one of the simulator's tests ([1981](1981-the-tests-of-overload-on-many-seeds.md)). So the default stays, and an operator who fears surges can set `ordering.block_bytes`. A size that follows the queue is untried on today's valve.

## Faults and sweeps, at the peak

| Run | 0.7.0 | Now |
|---|---|---|
| The hub stalls for 5 s: takers failed meanwhile, in the next 5 s, and in the 5 s after | 65%, 73%, 68%; 67%, 78%, 67% | 63%, 58%, 28%; 62%, 51%, 18% |
| Its longest lock, s | 9.9; 7.7 | 6.9; 5.7 |
| 480 wide sweeps a second | Not run again | 1,720 / 5,226 (4.2%), with locks of 5.8 s. **76% of lone sweeps failed.** |

That stall is better than [1870's](1870-after-a-stall-of-the-hub.md) last, whose program lacked the rest of [1980](1980-a-late-group-orders-each-copy-once.md). The machines differ too.

**A power cut.** In 80 s at the peak, a hub member's machine lost power. Its peers started again 10 s later, and the member worked 13 s after that. Another was then cut off for 6 s, about 21 s after the start. The hub committed throughout, where 0.7.0's stood for 40 s. But 35% of all takers failed, **a lock lasted 11.4 s, and 127 actions had no answer** when the replay gave up, which is not traced. The member on the starved host was not ready for most of the half minute before the cut, so the hub had two faults at once, and takers were failing from the fifth second. It was run once.

## Scripts on quiet cores

Five scripts ran side by side, on six cores each of an otherwise idle machine, with three seeds, and the two programs in turn. "Now" is a little older here, but has claims that follow.

| Script | 0.7.0 | Now |
|---|---|---|
| `stress7-slow-sweeps-*`: longest lock in s, under 10 | 10.5, 9.3, 10.6 | **Passes:** 6.2, 8.7, 9.7 |
| `group7-cut-after-a-restart-*`: silence in s, under 10 | 1.3, 11.4, 2.1 | **Passes:** 1.7, 4.3, 4.8 |
| `group7-healed-lossy-link-*`: until trade resumes in s, under 10 | 12.2, 11.9, 22.3 | Fails two: 6.2, 10.7, 11.0 |
| `stress7-lost-packets-*`: takers failed, at most 0.5% | 9%, 22%, 14% | 3.1%, 0.4%, 0% |
| The same: their usual wait in ms, at most 800 | 2,146, 2,304, 1,620 | Fails: 1,911, 2,836, 2,191 |
| `surge-between-sites`: let in and then failed, at most 2% | 18%, 7%, 3% | Fails: 18%, 11%, 18% |

No control was run, so the waits of 2 s may be these cores' and not the link's. The five together took 17% more processor time than on 0.7.0, partly because fewer orders were refused.
