# A late renewal left a switch half fired

**Fixed**, before its release.

**Found by** an independent test of [firing market by market](short-switch-waits-for-every-market.md), on real peers.

**How it showed.** A switch of 200 ms fired in one market while a silent group held up the other. A renewal after 500 ms called off the rest, and that offer traded 6 s later.

**Cause.** A new setting replaced one that awaited its turn, even if that was due.

**Fix.** It waits for the firing, as the owner's orders do.

**Cost.** Such a setting is answered up to 4.5 s later.

**Test.** `market` `fences::a_late_renewal_calls_off_no_firing_that_a_silent_group_holds_up`.

**A session's switch** had the same fault: one market was stopped, and the renewal kept the other's offer. Its setting now waits too, with the orders of its request behind it. The test is `fences::nor_does_a_late_renewal_of_a_sessions_switch`.
