# A rejected FIX replacement could leave no order

**Fixed.**

**Found by** a reading of the manual. It said that a refusal changes nothing, and also that a replacement can get a 9 with its old order off the book.

**How it showed.** Fills used up the new size or were in doubt, or a reduction met an order that was not yet placed. The session got Canceled, and then a 9.

**Cause.** The gateway called a change rejected whenever it placed nothing. But the ledger had ended the old offer for it, or the gateway had, [so that it would not trade past its new size](fix-rejected-reduction-leaves-order-live.md).

**Fix.** Such a change stays pending until the old order has closed, and is then Replaced. If fills have used up its size, OrderQty is raised to CumQty and the status is Filled. Otherwise Canceled follows, under the new ClOrdID. See [entry 830](../830-a-change-that-leaves-nothing.md).
A change still gets a 9 if the order has filled or expired first, or something else has cancelled it.

**Cost.** A program that waited for that 9 must take Replaced instead. While a fill is in doubt, the answer waits for it.

**Test.** `a_replacement_that_ends_its_order_under_a_fill_in_doubt_is_not_rejected` and the next, `a_replacement_that_is_not_placed_ends_its_order`, and `a_new_size_that_fills_have_used_up_takes_the_order_off_the_book`.
