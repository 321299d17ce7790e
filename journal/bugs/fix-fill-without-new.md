# FIX gave a fill of an order that was never New

**Found by** an independent test of the gateway on real peers.

**How it showed.** An order crossed, and the gateway restarted between its receipt and its fill. The client got the fill and no New. An order that was replaced while it claimed got none either.

**Cause.** That New was still owed was kept only in memory, and only a fill or the answer of the order's first part paid it.

**Fix.** The journal keeps it, so its format is 5. New comes before the first fill, reduction or replacement. For an older journal it is worked out from the reports that are kept.

**Cost.** Two small journal entries for an order that claims before it rests.

**Test.** `an_order_that_claims_is_new_once_before_anything_else_also_across_a_restart`.
