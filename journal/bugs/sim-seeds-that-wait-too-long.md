# Three simulator seeds break a limit of time

**Open, and not traced.**

**Found by** the simulator. After [the ring through a tie](../820-a-ring-through-a-tie.md) was broken, 2 of 40,000 fresh seeds failed. Those were 9220000 to 9255999, with 2,000 of `copies` from 9200000 and 2,000 of `succession` from 9210000. The third is from 19,200 seeds before that fix.

| Seed | How it shows |
|---|---|
| 9238265 | A racer waited 1,090 ms. |
| 9244758 | An order was turned away as in an overload, with the same words as [seed 8135273](sim-cancelled-order-counts-as-overload.md). |
| 9130776 | A group with a twin, on links of 10 to 30 ms, stalled for 309 ms. The limit is 250. |

**Tests.** Each is an expected failure in the simulator's `seeds`.
