# Waits that would mend priority, and what they cost

**Problem.** In several cases a claim goes past something that it might have had by waiting. Each wait was built and measured.

From `load` with `assets=2,traders=20000,rate=8000,seconds=10,resting=10000 2 90`: one market between sites, in made-up time, with no fault and 10,942 takers. Each row is one seed.

| A claim also waits for | Mends | Takers refused | Their p50 / p99, ms |
|---|---|---|---|
| Nothing more | | 0 | 415 / 491 |
| Any better size that an earlier fill holds | [Size whose fill aborts](bugs/order-passes-size-that-comes-back.md) | 2,049 | 470 / 3,449 |
| If it is a gtc's, any older gtc on its way that it crosses | [A gtc in parts](bugs/gtc-acts-in-parts.md): from 8 of 2,000 races to 1 | 3,375 | 1,809 / 4,080 |

Both are left out. Each price, or each turn between the sides, then costs a trip, and a line that falls 2.5 s behind is refused whole. An order that is refused has lost more than its turn, and any key could bring that about.

## Ties

Only sweeps tie offers, so that wait is affordable, and [it was kept](bugs/failing-sweep-costs-others-their-price.md). With `assets=12,traders=20000,rate=8000,seconds=8,resting=10000,sweep-rate=100`, no taker is refused either way.

| p50 / p99, ms | Before | After |
|---|---|---|
| A taker in one room | 73 / 109 | 73 / 109 |
| A taker between sites | 418 / 717 | 419 / 931 |
| A cancel between sites | 418 / 704 | 418 / 874 |

A claim whose wait runs out still passes, for at most 5%. To refuse it would let one sweep into a partition shut a sound market for 10 s.
