# Two FIX orders overtook their funding

**Found by** an independent test of the gateway's turns (`load-fix-buy-overtakes-sale-after-a-cancel`, `load-fix-raised-bid-overtakes-its-funding`). No release had either.

**How it showed.** A session cancelled its ask, sold by IOC, and bid with the proceeds. The bid ran first and was rejected. So was a replacement that enlarged a bid which had mostly filled.

**Cause.** Both came with the [count of what is short](fix-invested-maker-falls-behind.md). The sale looked short while it waited for the cancel, so its proceeds were not expected. And a replacement was credited its old order's whole size, though only the open part is in escrow.

**Fix.** Only an order that goes now and is short counts as changing nothing. Both sides of a replacement's cost leave out what has filled.

**Cost.** None.

**Test.** `fix` `a_bid_waits_for_a_sale_that_a_cancel_will_fund` and `a_replacement_has_only_the_escrow_of_what_has_not_filled`.
