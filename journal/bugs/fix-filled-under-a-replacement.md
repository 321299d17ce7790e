# No FIX report called an order Filled, if a replacement waited for its last fill

**Found by** an independent test on real peers, in about 3 of 100 replacements. It needs no fault.

**How it showed.** A desk moved an order's price while a fill took all of it. That fill's report said Pending Replace, and only the replacement's OrderCancelReject said Filled.

**Cause.** A replacement now waits for its old order's fills, and the gateway took every such replacement to give the order more size.

**Fix.** The last fill says Filled unless the replacement's size is larger. If a larger one is then not placed, its reject still tells of the end, as FIX allows.

**Test.** `fix` `a_last_fill_that_leaves_nothing_for_a_waiting_replacement_says_filled`.
