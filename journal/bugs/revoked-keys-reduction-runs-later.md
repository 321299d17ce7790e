# A revoked key's early reduction ran later

**Fixed**, before its release.

**Found by** an independent test of [the fixes for taking back](../620-ends-that-come-before-their-order.md), on real peers.

**How it showed.** It cancelled the owner's order 5 s after the revocation.

**Cause.** Rights were checked only as it arrived.

**Fix.** It keeps its signer, and is refused when its order comes if that key was revoked meanwhile.

**Test.** `reductions::an_orders_answer_shows_its_early_reduction_unless_that_keys_revocation_barred_it`.
