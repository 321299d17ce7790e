# An expired key watched an order by cancelling its retry

**Fixed**, before its release.

**Found by** an independent test of [the fixes for taking back](../620-ends-that-come-before-their-order.md), on real peers.

**How it showed.** Each such cancel changed nothing, and gave the open order's size and fills.

**Cause.** The answer that names the first try also had its fate.

**Fix.** That fate is always `Forgotten`, which says nothing.

**Test.** `client_ids::taking_back_a_retry_leads_to_the_first_try_and_shows_nothing_of_it`.
