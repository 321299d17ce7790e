# A proof of a cancel that never was said that history is not kept

**Fixed.**

**Found by** following a lead from an independent test.

**How it showed.** Python's `prove("cancel")` raised `NotKept` for an order that was open, or had filled.

**Cause.** A broker says `not_found` both when there is no cancel and when it lacks the records.

**Fix.** Python then asks for the proof of the order's limit. If that shows no close, it raises `BadRequest`. A public proof of an ended order does not show that, and neither does one with fills in doubt, so those still give `NotKept`.

**Test.** `test_an_order_that_was_never_cancelled_is_not_called_pruned`.
