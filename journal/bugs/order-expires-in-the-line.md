# An order expires while it waits in the line

**Open.** It came with [the line](../1510-one-line-for-each-book.md), whose trial found it.

**How it showed.** A gtc with 500 ms to live got nothing behind an edit that waited for a delay of 900 ms. Format 7 let it pass the edit, at a worse price.

**Cause.** It may not run before the edit, and may not trade after its expiry.

**No fix exists.** Take two runs that are the same until the order's expiry. In one the edit then takes the best offer, and in the other its old offer is taken first, so that it places nothing. The order has to trade before the runs differ. If it takes the best offer, it has passed the edit in the first run. If it takes the next, it has paid too much in the second. To trade after its expiry would break what its owner signed. So it gets nothing.

**Not built.** It could end the edit's turn, as an order for the edit's old offer does. Then any member could have every edit refused with one short-lived order. Its answer, `expired`, is true.

**Test.** `known_issue_an_order_that_expires_before_an_edit_ahead_of_it_has_run_still_trades` in `market` is expected to fail.
