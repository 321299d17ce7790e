# A CCXT edit by name says that an open order was replaced

**It is open, and no fix was tried.** It came with [the fix](lead-ccxt-edit-retry-says-not-found.md) that was being tested.

**Found by** an independent test of the fixes to the clients (`ccxt-edit-by-name-says-open-order-is-gone`).

**How it shows.** Two edits of one name overlap by 20 ms, and the first is refused after the delay for cancels. The second raises `OrderNotFound`, and the old order still rests.

**Cause.** `named_edits.py` takes any `DuplicateId` for a replacement that ran, though its fate may be pending. It should wait for that fate, and try again after a refusal.

**Test.** `test_an_open_order_is_not_called_replaced_by_an_edit_that_is_then_refused`, with a stand-in for the other edit, which is expected to fail.
