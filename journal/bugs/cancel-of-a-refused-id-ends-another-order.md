# A cancel of a refused order's id ended another order

**Fixed.**

**Found by** an independent test of the answers.

**How it showed.** In Python an ask was refused for want of funds. A smaller one took the same client id and price. A cancel of the refused id then closed the live order.

**Cause.** After a miss, a cancel goes on by client id if its id may be a retry's. The client forgot that only once the order had been placed, and not when it was refused.

**Fix.** A refusal too shows that the id is no retry's. Rust already went by that.

**The rest of its kind.** Both clients still went on by client id for an order that had been told that its client id was used. A cancel of its id then closed the order that held that client id, if the price was the same. The ledger's answer says whether an order is a retry, and only a retry is now followed.
The tests are `the_id_of_an_order_that_was_told_its_client_id_is_used_leads_to_no_other` and Python's `test_the_id_of_an_order_whose_client_id_was_used_leads_to_no_other`. Both closed the other order without the fix.

**Test.** Python's `test_the_id_of_an_order_that_was_turned_down_leads_to_no_other`, which fails without the fix.
