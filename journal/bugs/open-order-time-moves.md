# An open order's time moved with each read

**Found by** an independent test with one group's clocks minutes ahead (`t1-open-order-time-moves`).

**How it showed.** An open order's `timestamp` was that of the read, so it never aged, and pages by `since` repeated it.

**Cause.** An offer's time of escrow is put after all that the other group has said (M2). A read had only that time, and capped it at the present.

**Fix.** The offer also keeps how far it was put ahead, in four bytes that were padding. An offer that format 4 placed has no such figure, and keeps the later time.

**Test.** `market` `times::an_open_order_keeps_the_time_of_its_receipt_though_the_other_clock_is_ahead`.
