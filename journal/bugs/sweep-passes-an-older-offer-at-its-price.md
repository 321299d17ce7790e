# A sweep passes an older offer at the same price

**Fixed.** The trial of [the line](../1510-one-line-for-each-book.md) found it, and so does the judge of races once sweeps fill. It needs no fault.

**How it showed.** One sweep picks the first offer at a price, and fails elsewhere. A second sweep has meanwhile picked the next offer at that price. It pays no more, but the first maker has lost its turn. The same happens behind an edit that waits and then takes nothing.

A leg that named several offers did the same, and even for a worse price.

**Cause.** A sweep holds lots in other books, so it may not wait for an older sweep (C5). It was let past, so that it would not die.

**Fix.** No sweep goes past lots that are picked or marked. It waits or dies, and its home tries it again. The book, the audit and the checker have each lost their exception.

**Cost.** Sweeps that do not name their offers are slower in a market where they meet, and more are refused. [1900](../1900-no-sweep-passes.md) has the figures, and why no cheaper rule is right.

**Tried before.** A sweep that can fill as things are may wait a little for the older offer, and then pass it. That is no deadlock, since it gives up in time for an older sweep ([the patch](../trials/patient-sweeps.patch)). It explains the races, but sweeps then queue behind each other, and takers behind them. So it is not built. These are single runs in made-up time, with [1510](../1510-one-line-for-each-book.md)'s load and waits as p50/p99 in ms:

| It waits for | Races of 1,500 with no explanation | Sweeps, at 14 a second | Sweeps, at 141 a second | Of those 1,414, `contended` | Takers in that market |
|---|---|---|---|---|---|
| Nothing | 6 | 519/1,421 | 940/2,908 | 0 | 711/1,602 |
| An eighth of its time | 0 | | 1,476/4,293 | 100 | 815/1,716 |
| Half of it | 0 | 991/3,161 | 2,869/4,838 | 337 | 1,124/1,857 |

**Also considered,** and not built. A sweep could pick at once, and fail if the lots that it passed come back, as [later fills do](../1721-later-fills-fail-too.md). But sweeps fail with no fault, so any stranger could then fail those behind it. And the keeper would have to hold back its Ready until the first sweep was sure, which it is not while another book can fail it in the same way. With no such guess a side can pass one offer to a sweep in each two round trips, which is what the table shows.

**Tests.** In `market`: `a_sweep_passes_no_older_offer_at_its_price_that_a_failing_sweep_has_picked` and `sweeps_that_fill_trade_as_foks_would`. Both were expected failures. In `book`: `a_sweep_passes_no_tied_offer`.
