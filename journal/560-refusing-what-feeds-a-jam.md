# Refusing what feeds a jam

**Problem.** Between sites a market could refuse its takers for as long as its load lasted, [after a surge](bugs/market-stays-contended-after-a-surge.md) or [beside crossing replacements](bugs/crossing-replacements-jam-a-market.md). An order with a receipt must stay fillable, so only one that has none yet can be turned away.

## Replacements

From `load` with `assets=2,traders=20000,rate=8000,seconds=10,resting=10000 2 90 1`, in made-up time. That has about 16,900 replacements and 9,700 other takers. The first two rows have two seeds, and the others three.

| A crossing replacement is refused | Other takers refused | Their p99, ms | Replacements refused |
|---|---|---|---|
| Never | 3,410 to 5,243 | 5,140 | 1 |
| Never, and an answered fence is over | 3,410 to 3,492 | 5,130 | 1 |
| Beside any place or line | 0 | 811 to 953 | 1,515 to 1,842 |
| Beside any line | 0 | 1,074 to 1,320 | 1,573 to 1,764 |
| Beside either, once 250 ms old | 0 | 2,232 to 2,370 | 1,605 to 2,071 |
| **The same at 500 ms** | 0 | 2,385 to 2,455 | 1,595 to 2,222 |

The third row is quickest, but one key could then have all others' crossing replacements refused by always keeping a place. A lone place lasts one round trip, which between sites is about 250 ms. So the last row was chosen, at the price of longer waits.

## A surge

From the load of `jams.rs`, whose surge ends at second 11. A cell has about the last second in which takers failed.

| A crossing gtc is refused | Links of 150 ms | Of 230 ms | Real peers: failed in each 5 s after the surge |
|---|---|---|---|
| Never | not run | over 27 | 74, 90, 87, 76% |
| After 1,024 were refused by a line and rest, if the other group is in reach | 25 | 21 | 78, 93, 93, 20% |
| **After 1,024 failed in any way, or beside a long line that has stood for 1 s** | 14 | 20 | 93, 55, 14, 76% |

The real peers' figures are single runs of an unoptimised build on a busy machine. None meets the promise of 10 s.
The second row acts too late, since one refused line already holds thousands of gtcs. The third can also refuse crossing gtcs all through a partition, if over 1,024 claims failed as that began.

**Not tried.** Several wide matches at a time. A cross now clears at only 1,024 trades a round trip.
