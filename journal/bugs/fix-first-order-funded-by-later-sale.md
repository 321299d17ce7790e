# A later sale still funded a FIX session's first order in an asset

**Found by** an independent test of [the fix for later requests](fix-later-request-changes-an-earlier-one.md) (`fix-first-order-funded-by-later-sale`).

**How it showed.** The gateway's first read of a balance was slow. A bid that the account could not pay for rested, on the proceeds of a sale that was sent after it.

**Cause.** An order counted as short only against a known balance, so "unknown" was taken for "enough".

**Fix.** An order whose balance is unknown counts as possibly short.

**Cost.** Until the gateway has read an asset's balance, a taker that would bring that asset in waits for the receipts of earlier orders that pay with it.

**Test.** `fix` `an_order_does_not_bring_the_funds_that_an_earlier_one_lacks`, now also with no known balance. `an_order_waits_for_another_group_only_if_that_could_change_what_it_does` now gives the gateway both balances.
