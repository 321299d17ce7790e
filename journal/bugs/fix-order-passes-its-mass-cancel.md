# A FIX order passed its session's mass cancel

**Fixed.**

**Found by** a tester, with `door7-fix-order-passes-mass-cancel`.

**How it showed.** A session with a granted key sent a mass cancel and then an order. The order met an offer of its own account that the mass cancel had yet to end, and was cancelled with nothing filled.

**Cause.** `Earlier::meet` held back only post-only orders, since any other cancelled its owner's offers itself. A granted key's order does not.

**Fix.** Every order waits for an earlier cancel of an offer that it crosses, and for a mass cancel in its market's other group.

**Cost.** One answer's time after a mass cancel. Two tests left the mass cancel unsigned in the other group, and now answer it there first.

**Test.** `an_order_waits_for_a_cancel_that_may_clear_an_own_offer_from_its_way`, in `fix`.
