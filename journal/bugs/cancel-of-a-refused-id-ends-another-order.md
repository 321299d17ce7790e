# A cancel of a refused order's id ended another order

**Fixed,** for an order that has arrived.

**Found by** an independent test of the answers.

**How it showed.** In Python an ask was refused for want of funds. A smaller one took the same client id and price. A cancel of the refused id then closed the live order.

**Cause.** After a miss, a cancel goes on by client id if its id may be a retry's. The client forgot that only once the order had been placed, and not when it was refused.

**Fix.** A refusal too shows that the id is no retry's. Rust already went by that.

**The rest of its kind.** Both clients still went on by client id for an order that had been told that its client id was used. A cancel of its id then closed the order that held that client id, if the price was the same. The ledger's answer says whether an order is a retry, and only a retry is now followed.
The tests are `the_id_of_an_order_that_was_told_its_client_id_is_used_leads_to_no_other` and Python's `test_the_id_of_an_order_whose_client_id_was_used_leads_to_no_other`. Both closed the other order without the fix.

So did a cancel or reduction of any refused order whose answer had been lost. Both clients now go by its fate: one that has arrived is no retry, or the group would have named its first try. The tests are `a_cancel_of_an_order_whose_refusal_went_unheard_does_not_go_on_by_its_client_id` and Python's `test_nor_does_it_if_that_answer_was_lost`.

**Open,** from reading, for an order that never arrived, and that gave a used client id and the same price to another size. Its sender's cancel goes on by client id and price, and closes the order that has them. `CancelNamed` has no size, since an open order's may have been reduced. It could carry the action's fingerprint, which has not been built. The expected failure is `test_known_issue_nor_does_it_if_that_order_never_arrived`.

**Test.** Python's `test_the_id_of_an_order_that_was_turned_down_leads_to_no_other`, which fails without the fix.
