# A maker with 257 offers could pull them with no delay

**Found by** an independent test of [the fix for dead claims](core-dead-claim-cancels-later-offer.md) (`ledger-ladder-self-trade-skips-delay`).

**How it showed.** A maker had a quote and 256 small offers behind it. Its ioc for one lot traded with nobody, and ended the quote at once despite a delay of 1,000 ms.

**Cause.** A claim that only ends its owner's offers waits out the delay, but not if its search was cut short. That fix began to cut it at the 257th own offer.

**Fix.** It waits whenever it would end offers and trade nothing. Rules 4.

**Cost.** Each further 256 own offers wait out the delay again.

**Test.** `market` `delays::nor_by_having_more_offers_than_one_fill_sets_aside`.
