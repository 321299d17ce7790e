# FIX reported New for an order that was never on offer

**Found by** an independent test on real peers, with groups 200 ms apart.

**How it showed.** A post-only order whose claim met an offer (M9) was reported as New, and then as Canceled.

**Cause.** The gateway reported New at every `Completed` record, also if nothing rested.

**Fix.** It does so only if something rests.

**Test.** `an_order_that_claims_first_is_new_only_once_it_rests`.
