# A test took an order that claims again for a later one

**It was the test's fault.** The ledger was right.

**Found by** two of the ledger's random seeds, which failed with "passed on its own side".

**Cause.** In one a gtc claimed again after a cut, and in the other a sweep was retried. Each had its receipt before the offer that it was said to pass, so the match left the lots to it (M2). The test dated the order by its newest claim.

**Fix.** `passing.rs` calls an offer older only if it is also no later than the claimant's escrow. A first claim is judged as before.
