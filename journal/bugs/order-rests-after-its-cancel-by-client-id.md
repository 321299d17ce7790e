# An order rested after a cancel by its client id had found none

**Fixed.**

**Found by** a tester, with `clients7-order-rests-after-cancel-by-client-id`.

**How it showed.** An order's call was still waiting for a look-up. A cancel by its client id was told that none was open and none could run. The order was then signed, rested and filled. `fetch_order_by_client_id` gave the same false word.

**Cause.** The ledger bars the tries that do not cite its refusal. The client barred those that it had signed. A call that had begun and signed nothing was in neither set.

**Fix.** Each call already has a place among its client's stops. The refusal now takes the next place, and an order under that id with an earlier place is not signed. Tries that are signed while the cancel is under way are barred by their own ids. `handle/withdrawals.rs` does that for cancels, reductions and look-ups.

The first design refused such calls as soon as the cancel began. But if the cancel then finds the order, a waiting repeat would be told "not sent" of an order that had run.

**Cost.** A refusal is kept for five minutes. After that, every named order that has been waiting unsigned since before it is refused.

**Tests.** `an_order_that_was_called_for_before_a_cancel_by_its_client_id_is_never_signed` in `client`, and Python's `test_an_order_that_still_waits_for_its_price_is_taken_back_by_its_client_id`.
