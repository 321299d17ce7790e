# The repeat of an edited order was called another action

**Fixed,** in format 8.

**Found by** a tester, with `record7-retry-of-an-edited-order-is-called-another-action`.

**How it showed.** An order had an expiry, and an edit inherited its client id. Repeated after that expiry, it got `client_id_used`, which is safe to sign anew, though it had filled.

**Cause.** Clients ask who has an id by sending an order that has expired. The ledger took every expired order for such a question, and answered with the heir.

**Fix.** A question is an order for nothing, or one with the expiry 1 that every client gives it. Comparing fingerprints first would not have been enough: once the first order's id has lapsed there is none to compare, and the repeat must then get `retry_too_old`.

**Cost.** A program that asks with another past expiry is told of the first order, and not of its heir.

**Test.** `the_repeat_of_an_edited_order_gets_its_own_answer_even_once_it_has_expired`, in `market`.
