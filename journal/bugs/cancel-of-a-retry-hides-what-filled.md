# A cancel of a retry hid what had filled

**Fixed**, before its release.

**Found by** an independent test of [the fixes for taking back](../620-ends-that-come-before-their-order.md), on real peers.

**How it showed.** Once the first try had filled, a cancel of the retry's id said that nothing had.

**Cause.** The ledger named the first try only while that was open.

**Fix.** It names it whatever has become of it.

**Test.** `client_ids::taking_back_a_retry_leads_to_the_first_try_and_shows_nothing_of_it`.
