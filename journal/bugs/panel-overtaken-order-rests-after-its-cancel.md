# An order rested after its cancel was answered

**Found by** an independent test of the ledger and the panel (`panel-overtaken-order-rests-after-its-cancel`).

**How it showed.** A broker held a requote, [cancel, place], until just before its admit-by time. The maker cancelled the new order meanwhile, and got `nothing_to_cancel`. The order then rested, and a buyer took it.

**Cause.** The bar that a cancel leaves is kept until the order's admit-by time, and was looked at only when the order ran. An order that is admitted in time can first run later: behind a delayed cancel, or one that waits for funds or a price.

**Fix.** `Rule::EarlyBars`. The bar is looked at on admission. From then on the order is in its owner's waiting line, where a cancel finds it. The audit still names such an order in a history of rules 3, since the promise was broken, but no longer stops there.

**Cost.** One more lookup for each order.

**Test.** `market` `delays::an_order_that_waits_past_its_admit_by_time_is_still_barred_by_its_cancel`.
