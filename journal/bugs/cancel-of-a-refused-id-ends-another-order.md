# A cancel of a refused order's id ended another order

**Fixed.**

**Found by** an independent test of the answers.

**How it showed.** In Python an ask was refused for want of funds. A smaller one took the same client id and price. A cancel of the refused id then closed the live order.

**Cause.** After a miss, a cancel goes on by client id if its id may be a retry's. The client forgot that only once the order had been placed, and not when it was refused.

**Fix.** A refusal too shows that the id is no retry's. Rust already went by that.

**The rest of its kind.** Both clients still went on by client id for an order that had been told that its client id was used. A cancel of its id then closed the order that held that client id, if the price was the same. The ledger's answer says whether an order is a retry, and only a retry is now followed.
The tests are `the_id_of_an_order_that_was_told_its_client_id_is_used_leads_to_no_other` and Python's `test_the_id_of_an_order_whose_client_id_was_used_leads_to_no_other`. Both closed the other order without the fix.

So did a cancel or reduction of any refused order whose answer had been lost. Both clients now go by its fate: one that has arrived is no retry, or the group would have named its first try. The tests are `a_cancel_of_an_order_whose_refusal_went_unheard_does_not_go_on_by_its_client_id` and Python's `test_nor_does_it_if_that_answer_was_lost`.

**An order that never arrived** could give a used client id and the same price to another size. Its sender's cancel went on by client id and price, and closed the order that had them. So it did with an edit that had inherited that id at the same price.

The cancel now carries the lost order's fingerprint, as `SameAs`. The ledger already keeps that of each holder, to tell a retry from another action. So the cancel reaches just the order that the lost one would have been told of, had it arrived.

| Option | Why not |
|---|---|
| The cancel gives the size | An open order's may have been reduced, and two orders can also differ in their expiry, fee or time in force. |
| The client reads the holder's request, and compares | An expired key may cancel and not read, and reads are shed first. It is what the client does against format 6, which has nothing else. If history lacks that request, the cancel fails as unresolved and names the order. |
| The cancel carries the whole order | It needs no rule for the hash, but `Options` could no longer be copied. |

The audit holds such a cancel to its fingerprint. The tests are `named::what_stands_for_a_retry_*`, `doctored::a_cancel_that_stands_for_a_retry_closes_another_action`, and on real peers `the_id_of_a_lost_order_of_another_size_under_a_used_client_id_leads_to_no_other`.

Python now runs on that client, and has `test_nor_does_it_if_that_order_never_arrived`. Nothing sets `NamedOrder::price` any more, so that can go.

**Test.** Python's `test_the_id_of_an_order_that_was_turned_down_leads_to_no_other`, which fails without the fix.
