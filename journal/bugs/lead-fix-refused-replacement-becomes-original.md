# The ClOrdID of a rejected FIX replacement still named the order

**Found by** an independent test of the FIX gateway (`lead-fix-refused-replacement-becomes-original`).

**How it showed.** Replacement B of order A was rejected for want of funds. A status request for B was answered with ClOrdID A and OrigClOrdID B, and a cancel of B cancelled A.

**Cause.** The gateway files B under the order before the ledger answers, so that requests behind it can name it. It kept that after the refusal. A cancel that was rejected late had the same fault.

**Fix.** When a change ends and has not become the order's ClOrdID, its name is filed as rejected. It stays used, and its status is that of no order.
A cancel that came while B was pending still ends the order. One that comes later gets a 9 with the order's own ClOrdID, OrderID and status. "Unknown order" would tell a client whose cancel crossed B's rejection that a live order was gone.

**Cost.** That client must cancel again, under A. A name that was rejected before the upgrade may still name its order.

**Test.** `fix` `the_name_of_a_rejected_replacement_names_no_order` and `a_cancel_behind_a_replacement_that_is_then_rejected_ends_the_order`.
