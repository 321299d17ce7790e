# An order's answer left out its early reduction

**Fixed**, before its release.

**Found by** an independent test of [the fixes for taking back](../620-ends-that-come-before-their-order.md), on real peers.

**How it showed.** An offer that was cut to 1 or 0 as it arrived was answered "resting 10".

**Cause.** Its receipt was its answer, and came before the reduction.

**Fix.** Such an order is answered by a `Completed` record, after it.

**Test.** `reductions::an_orders_answer_shows_its_early_reduction_unless_that_keys_revocation_barred_it`.
