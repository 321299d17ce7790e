# After a CCXT edit, the order's name read as cancelled

**Fixed.**

**Found by** an independent test with CCXT's own calls.

**How it showed.** A program that kept only its `clientOrderId` edited the order by that. A fetch by the name then said `canceled`, and a cancel raised `OrderNotFound`, while the new order rested and traded.

**Cause.** A client id stayed with the first order, so that a retry of that would not run twice.

**Fix.** The replacement inherits the id in the ledger. [Entry 912](../912-cancelling-by-client-id.md) has the options. An edit by the order's own id still leaves the name behind, and so does one in a group of format 6.

**Tests.** Python's `test_a_name_follows_its_edits_until_the_last_has_ended`, and `market` `named`.
