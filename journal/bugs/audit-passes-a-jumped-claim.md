# The audit passed histories in which an order was jumped

**Found by** an independent reading of the audit.

**How it showed.** Forged histories passed in which a claim took an offer from an older order of its side, or a match left out an offer that had once given way. A match could also leave out any newer offer while some claim was open.

**Cause.** The first was never checked. For the others, history did not say when an offer came back, or what its time in a match was.

**Fix.** Two new records say so, `Restored` and `Heard` ([601](../601-pairing-by-escrow.md)). A claim's trades are held against the best offer of its own side, if that was free all the while. The outside checker no longer excuses a match by claims that may have waited.

**Tests.** In `market`: in `doctored`, `a_claim_passes_an_older_order_of_its_side`, `a_match_passes_an_offer_that_gave_way_and_came_back` and `a_match_passes_a_better_offer_that_was_there_before_its_taker`.

**Matches.** The audit still checked only which offers a home put into a match. It now holds the home's legs against what the other group granted, in order of escrow. No trade may pass a better maker or an earlier taker, each has the older order's price, and each leg has its true date. History already had all of that, but for the pairing the audit must remember every grant. It looks at the best 256 of the offers that a match left.

**Other claims.** Another home's sweep and an order's further fills are now held against their own side too. That [found a bug in the ledger](further-fill-passes-an-older-order.md).

The last five tests in `doctored` show these.
