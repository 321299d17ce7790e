# A late renewal left a switch half fired

**Fixed**, before its release.

**Found by** an independent test of [firing market by market](short-switch-waits-for-every-market.md), on real peers.

**How it showed.** A switch of 200 ms fired in one market while a silent group held up the other. A renewal after 500 ms called off the rest, and that offer traded 6 s later.

**Cause.** A new setting replaced one that awaited its turn, even if that was due.

**Fix.** It waits for the firing, as the owner's orders do.

**Cost.** Such a setting is answered up to 4.5 s later.

**Test.** `market` `fences::a_late_renewal_calls_off_no_firing_that_a_silent_group_holds_up`.

**Open for a session's switch.** By the code, a late renewal can still call off the rest of its firing. That has no test, and no fix has been tried.
