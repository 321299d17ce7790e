# What sweeps still cost

The aims are a sweep's p99 within twice a taker's, takers' p99 within 1.2 times that with no sweeps, and no commit for a stale claim. Nothing was changed for their sake.

In the ledger's made-up time a lone sweep's p99 is 1.6 to 1.7 times a taker's ([405](405-a-debt-bars-only-contested-offers.md) has the command).
These runs had 36 real peers in three sites 80 ms apart, as debug builds on four cores of a busy machine. Each is one run, and every audit passed. Waits are p50 / p99 in ms.

| Sweeps a second | Taker, before 405 and 406 | After | Lone sweep, before | After |
|---|---|---|---|---|
| None | 294 / 424 | 303 / 429 | | |
| 40 | 316 / 490 | 354 / 505 | 499 / 745 | 586 / 1,178 |
| 40, stale ones sharing offers | 308 / 447 | 301 / 436 | 500 / 1,104 | 501 / 714 |
| 100, sharing offers, with less other load | 314 / 453 | 396 / 599 | 160 of 224 refused | 635 / 1,042, none refused |

The middle rows have 53 lone sweeps, so their p99 is the slowest one. In the last row takers wait longer than before, probably because the same cores now serve three times as many fills of sweeps.
So the first two aims are not shown, and need quiet machines.

Stale sweeps that share offers miss the first aim for certain: their p99 was 2.6 s. They fail one after another, since each waits in line for the last (C8).

The third aim is missed for sealed claims. Any test by which a peer could refuse one unopened would also tell it which live offer a seal names ([the bug](bugs/kb31-sealed-stale-claims.md)).
