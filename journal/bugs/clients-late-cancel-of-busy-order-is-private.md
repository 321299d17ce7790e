# A late repeat of a busy order's cancel was called private

**Found by** an independent test of the clients (`clients-late-cancel-of-busy-order-is-private`).

**How it showed.** An offer traded 7,000 times and was cancelled. Once the ledger had forgotten the cancel, posting it again with no pass gave `unknown` and `private`, not its first answer.

**Cause.** A caller that may not walk the account's history is served from the records that name the order. Only their first page was read, and the cancel is the last.

**Fix.** The client reads on until it has the answer, the records end, or its caller has gone.

**Cost.** One more fetch for each page, and one that finds nothing if the answer is not there.

**Test.** `client` `a_late_repeat_of_a_cancel_is_found_past_the_first_page_of_its_orders_records`.
