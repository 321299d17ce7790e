# A cancel of two ended orders said that it took back both

**Fixed.**

**Found by** a tester, with `clients9-cancel-of-ended-orders-says-it-took-back-two`.

**How it showed.** With no market given, it raised `Conflict` for a day.

**Cause.** Each group's word that its order had ended counted as an order found. It also cut short the wait for the other groups.

**Fix.** Only an order that was open counts.

**Cost.** None.

**Test.** Python's `test_a_cancel_of_two_ended_orders_has_taken_back_neither`.
