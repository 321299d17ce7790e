# The audit passed histories in which an order was jumped

**Found by** an independent reading of the audit.

**How it showed.** Forged histories passed in which a claim took an offer from an older order of its side, or a match left out an offer that had once given way. A match could also leave out any newer offer while some claim was open.

**Cause.** The first was never checked. For the others, history did not say when an offer came back, or what its time in a match was.

**Fix.** Two new records say so, `Restored` and `Heard` ([601](../601-pairing-by-escrow.md)). A claim's trades are held against the best offer of its own side, if that was free all the while. The outside checker no longer excuses a match by claims that may have waited.

**Tests.** In `market`: in `doctored`, `a_claim_passes_an_older_order_of_its_side`, `a_match_passes_an_offer_that_gave_way_and_came_back` and `a_match_passes_a_better_offer_that_was_there_before_its_taker`.

**Left.** The audit checks which offers a home puts into a match, but not which of them the other group grants. It does not hold another home's sweep, or an order's further fills, against their own side. The outside checker cannot read `Restored`, so it still lets a match pass an offer that once gave way. These have no test.
