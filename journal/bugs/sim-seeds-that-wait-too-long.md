# Three simulator seeds break a limit of time

**Open, and not traced.**

**Found by** the simulator. After [the ring through a tie](../820-a-ring-through-a-tie.md) was broken, 2 of 40,000 fresh seeds failed. Those were 9220000 to 9255999, with 2,000 of `copies` from 9200000 and 2,000 of `succession` from 9210000. The third is from 19,200 seeds before that fix.

| Seed | How it shows |
|---|---|
| 9238265 | A racer waited 1,090 ms. |
| 9244758 | An order was turned away as in an overload, with the same words as [seed 8135273](sim-cancelled-order-counts-as-overload.md). |
| 9130776 | A group with a twin, on links of 10 to 30 ms, stalled for 309 ms. The limit is 250. |

**In format 7** requests have other bytes, so a seed runs differently. 9238265, 9244758 and 8135273 pass, though nothing was fixed. They still fail at `05e49989`, so trace them there.
A search of some thousands of fresh seeds, from 9300000 and 9340000, met neither kind again, but these:

| Seed | How it shows |
|---|---|
| 9300874 | At 522 ms a take is refused as `group_unreachable`. Each group has a censor, and a third group's members are being wiped. |
| 9340251 | An order has filled against a forging group. Its repeat, 20 s later and through that group's broker, waits 15.7 s and ends as a conflict. |
| 9343472 | A group stalled for 258 ms. |

We do not know whether format 6 could do the first two.

[A later search](../1402-the-books-last-gate.md), with liars and handovers, had an order refused as `group_unreachable` in seed 34000824. Between sites, by a patch that was not kept, three more had that, and two had an order that was not sent. None was traced.

**Run again at their commits,** all five still fail there.

| Seed | What its record shows |
|---|---|
| 9244758 | No bug. The order was cancelled 4 ms after it was called for, and ended unsent at that moment, as in [seed 8135273](sim-cancelled-order-counts-as-overload.md). |
| 9340251 | The order and its first repeat were both told that it had filled, and its own group's history is sound. Only the late repeat, through the forging group's broker, was told `Conflict`. That says that a group has more than one faulty member, which was true. Why it took 15.7 s was not traced. |
| 9130776, 9343472 | Both have a twin, on links of 10 to 30 ms. Not traced further. |
| 9238265 | There was no fault, and the matching in which it waited has been deleted. Not traced further. |

**Tests.** 9300874 is an expected failure in the simulator's `seeds`, as `known_issue_a_take_is_refused_between_sound_groups_that_have_just_started`. With the one book 9130776 and 9340251 run differently and pass, though nothing was fixed. Trace them at `c06c001c`.
