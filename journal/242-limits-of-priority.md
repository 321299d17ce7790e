# What was left of priority

**Problem.** [240](240-one-line-for-each-market.md) and [241](241-offers-that-claim.md) left six limits with no test. Their tests are now in `tests/ledger/overtaking.rs`.

| Limit | Verdict |
|---|---|
| A gtc that the ladder could fill counts as gone | A true order for a new gtc. [Wrong for a replacement](bugs/line-ioc-passes-a-replacement.md), and fixed. |
| A match or a sweep goes before a claim that waits | Wrong, and [open](bugs/line-later-order-goes-first.md). |
| Of two arrivals that wait for each other, one is passed | A true order for new gtcs. But [most were in no ring](bugs/line-gives-way-with-no-ring.md), which is fixed. Open for two replacements. |
| Two keys hold up a side | Three cheap ways were found and closed: [expiries](bugs/line-held-by-orders-that-expire.md), [own offers in a match](bugs/line-match-stops-at-own-offer.md) and chains. The dear one is [open](bugs/line-held-by-small-offers.md). |
| Refusals on slow links | Expiries and chains caused most. [Some are left](bugs/line-refused-on-slow-links.md). |
| A cancel waits with its ioc | Kept. [Most of the wait](bugs/line-keeps-places-for-stopped-iocs.md) was for kept places, and is gone. |

## When passing a gtc is a true order

A claim finds a gtc still arriving only if it was sent before that gtc's own claim was served, since the answer would be ahead of it on the same stream.
So the gtc had no answer and had met no offer when the claim was placed. An instant exchange that got the claim first would give the claim the same trades.
That is an order by when each reaches the other half. It is not the order of receipts, which is why M7 waits where it can.

A replacement is different. Its old offer has closed, so the claim is already after it. With a ring of two, each claim is after one replacement and, on its stream, before the other.
No order has all four. The group can only pass, reorder claims (against C1), or refuse. Two keys can make such a ring at will, and would then have every claim refused. So it passes.

## Figures

All are from `load`, in made-up time. *Passed* counts the claims that passed a better gtc, older by the groups' times, which then came to rest.
`trials/line-experiments.patch` has that count and most of the variants. Each row adds to the one above.

Three sites (`assets=12,rate=8000,seconds=20 2 170`), seeds 1 to 3, about 25,000 claims each:

| | Claims that wait | Taker's p99, ms | Passed |
|---|---|---|---|
| Before | 8,420; 8,272; 7,913 | 1,294; 1,214; 1,248 | 621; 623; 379 |
| Give way only in a ring | 8,832; 8,974; 8,253 | 1,349; 1,350; 1,293 | 92; 52; 87 |
| Later orders' rests do not count; a match goes on past own offers | The same | The same | The same |
| A chain ends after 750 ms | 9,540; 8,982; 9,112 | 1,378; 1,331; 1,347 | 138; 52; 126 |

So the p99 is up by another 8%, and the median by 5 ms. Always waiting for a replacement changed nothing in the slow load, where it was tried alone.

Round trips of 800 ms (`assets=60,rate=40000,seconds=6 10`), about 33,000 takers each:

| | Refused, seeds 1 to 3 | Seeds 4 to 6 | Passed, seeds 1 to 3 |
|---|---|---|---|
| Before | 3,789; 0; 0 | Not run | 2,837; 2,314; 1,906 |
| Give way only in a ring | 4,903; 0; 1,525 | Not run | 403; 57; 6 |
| Later orders' rests do not count | 0; 0; 0 | Not run | 183; 57; 6 |
| A match goes on past own offers | 0; 0; 0 | 0; 6; 2,344 | 183; 57; 6 |
| A chain ends after 750 ms | 0; 0; 0 | 0; 0; 0 | 2,599; 616; 1,696 |

The 750 ms was chosen on those seeds. On seeds 7 to 12 it refused 0, 0, 0, 0, 1 and **857**, and 1,081 to 3,742 passed. In the bad one, the first few claims of a line waited for one match after another.

**The last row is a trade.** Without it, 24 small gtcs on alternate sides have a whole line refused at round trips of 400 ms, since each waits a trip for the one before.
With it, a claim that has waited 750 ms counts as earlier than a gtc that is itself in line. That is a true order, and nobody can shut a market so cheaply. But on the slowest links it gives back most of what the second row gained.
To undo it, delete `ends_chain`.

## What failed

| Tried, on the slow load | Result |
|---|---|
| The guess that three honest waits in a row caused the refusals | A trace showed a line that stood still with no cross. It was the expiries. |
| Matches of 1,024 from the start, or overlapping ones | 3,789 refused, as before. |
| Refuse only the claims that are late | 3,862, or 2,721 with overlapping matches. |
| No wait for a gtc after 250 or 500 ms, whatever its claim does | None refused on seed 1. But a paused group would then cost a price, and not only time. |
| End a chain at once | Before the other fixes it doubled or tripled the passes, on both loads. |
| End it after 1 s | 380, 1,071 and 2 refused on three of six seeds. |

## What was not built

- **A cancel that takes its ioc out of the line.** Makers' cancels wait behind that ioc (J7), so its owner would hold a free option on their quotes. Giving the fill up would also hide offers that were already granted.
- **A match that waits for earlier claims.** Take an offer, a better gtc, an ioc and a bid, in that order. The ioc waits for the gtc (M7), whose claim finds the bid and waits for the older offer's match (M6). If that waited for the ioc, none could move.
  The cause is that the gtc's claim sees a bid which is later than itself. Only the design below removes that.
- **Ending a large order that holds up others.** A gtc would rest, and its matches would hold the line as long. The cure is several fills at once for one order, so that only B2 bounds its rate.

## For the speed work: one group decides

This is reasoned, not built. Every wait here exists because two groups each order half of one book, and so each must learn what the other did meanwhile.

Let a market's home keep both halves, and order all of its orders. The other group escrows an order and sends it on, as it now sends a claim, with a pledge that lasts until the home releases it.
The home then matches each order at once, on the whole book, and its grant is final because both sides are already pledged.

- No claim waits. M6, M7, matches, ladders, rests, rings, chains and kept places all go, and with them the open faults but those of sweeps.
- An order that is paid at the home needs no trip before its trades are fixed. Any other needs one. A large order's fills need no round trip between them.
- A cancel of an offer that is paid away from the home needs a round trip, where it now needs none unless a line waits. Its funds stay locked while the home is cut off.
  That is the price, and the required 10 s must be met by a lease on the pledge, which the panel ends.

A smaller step keeps two halves. Both groups publish each commit's new orders, and both run the same merge of the two streams by the groups' times.
Each order then waits for one trip, once, however many others there are. But a quiet half must send heartbeats, and a slow clock delays the market.
