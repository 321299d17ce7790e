# A fok listed an own offer as cancelled that was not

**Found by** an independent test of the ledger, 3 times in 2,686, and once by the check of clients' records (KB44). An independent test of the core then showed it at will (`core-filled-offer-closed-as-self-trade`).

**How it showed.** `own_offers_cancelled` named an offer that had no `Closed` record.

**Cause.** A fok or sweep reserves the own offers in its way, and closes them when it settles. One that other fills held whole could not be reserved, but was listed. If those fills settled first, it was filled and not cancelled.

**Fix.** `Rule::OwnOffersAside`. Only offers that the claim has reserved are listed and closed. No other fill can then use them up.

**Cost.** If those other fills abort, the own offer stays in the book. The order never trades with it.

**Test.** `market` `answers::a_fok_does_not_name_an_own_offer_that_another_fill_takes_whole`.
