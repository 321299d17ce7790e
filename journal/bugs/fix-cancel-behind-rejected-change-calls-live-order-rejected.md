# A FIX cancel behind a rejected replacement was told that its live order was Rejected

**Found by** an independent test of [the fix for PossResend](fix-resent-rejected-change-gets-no-status.md) (`fix-cancel-behind-rejected-change-calls-live-order-rejected`).

**How it showed.** A session sent a replacement, and at once a cancel that named it. The gateway turned the replacement down on sight, as for a price off the step. The cancel got OrdStatus 8 and "no such order". The order rested, and then traded.

**Cause.** The ClOrdID of a change that the ledger rejects is kept with its order. One that the gateway rejected was kept with nothing.

**Fix.** `Named::RefusedChange` keeps the order too, also along a chain of such changes. The cancel gets the order's true status and its own ClOrdID. The rejected name may still be used again.
This replaces the look at OrigClOrdID that PossResend had.

**Cost.** None.

**Test.** `fix` `a_cancel_behind_a_change_that_was_turned_down_on_sight_is_told_that_its_order_is_open`.
