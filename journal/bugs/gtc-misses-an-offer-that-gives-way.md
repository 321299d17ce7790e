# An offer that gave way was hidden from a gtc, but not from a later ioc

**Found by** an independent reading of the rules.

**How it showed.** While an offer that had met its owner's order was ending, a gtc rested across it. A later ioc took it.

**Cause.** Such an offer is in no best price ([247](../247-an-offer-that-gives-way.md)), and a gtc claims only if it crosses that.

**Fix.** A group tells the best of those offers apart. That price only makes gtcs claim, so no line waits for it. It costs up to two messages for a self-trade.

**Tests.** In `market`: `turns::a_gtc_takes_an_offer_that_gives_way_as_an_ioc_would`.
