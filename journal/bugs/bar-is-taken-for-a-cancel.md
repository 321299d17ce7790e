# A proof took a bar for a cancel, and accused an honest group

**Fixed.**

**Found by** an independent test of format 6's fixes, before their release.

**How it showed.** A bar met an order that was resting, which then filled. `prove cancel` and `verify` said that a fill was granted after the cancel.

**Cause.** A [bar](overload-cancels-an-order-that-rests.md) is answered with `NothingToCancel`, which until then had meant that the order was over.

**Fix.** The proof passes over such a record if its fate shows the order as open or pending.

**Test.** `verify` `a_bar_that_found_its_order_alive_is_no_cancel`.

The outside checker had the same fault, unseen because it sent no bar. It now sends them, lets none explain a close, and passes over the same records.
