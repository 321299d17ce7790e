# Orders that expired in a line held up the claims ahead of them

**How it showed.** With round trips of 800 ms at the peak, 11% of takers were refused as `contended`. Ten gtcs a second with a short expiry do the same to any line that has begun to wait, and trade nothing.

**Cause.** A gtc whose claim is aborted may rest, so its price counted as an older order's for a round trip (M6). It counted for every claim, even one that came before it.

**Fix.** It counts only for claims that came after its own. See [242](../242-limits-of-priority.md).

**Test.** `market` `overtaking::later_orders_that_expire_in_line_do_not_hold_up_its_first_claim`.
