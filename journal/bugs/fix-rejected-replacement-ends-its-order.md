# A rejected FIX replacement can leave no order

**Found by** a reading of the manual. It says that a refusal changes nothing, and also that a replacement can get a 9 with its old order off the book.

**When.** Fills use up the new size or are in doubt, or a reduction meets an order that is not yet placed.

**Why it was left.** The ledger refuses nothing that it has acted on. Either it took the replacement, ended the old offer and had nothing to place, or the gateway cancelled the order, [which would otherwise trade past its new size](fix-rejected-reduction-leaves-order-live.md).
The session first gets Canceled for the order, and then a 9 with that status. So it is never told that the order is open.

Sending Replaced and then Canceled was weighed. That reports terms which were never on offer, perhaps with an OrderQty below CumQty. It also breaks programs that wait for the 9 that the manual promises.

**Test.** `known_issue_a_replacement_is_rejected_with_its_old_order_gone` is expected to fail. `a_replacement_that_is_not_placed_ends_its_order` and `a_new_size_that_fills_have_used_up_takes_the_order_off_the_book` pin the reports and their order.
