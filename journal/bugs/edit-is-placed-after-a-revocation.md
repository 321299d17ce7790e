# An edit was placed after its key was revoked, or its market halted

**Fixed.** Reading the promises beside rule O11 found it.

**How it showed.** An edit waited in its book for the fence. Its key was revoked meanwhile, or its market was halted, and its new order was still placed. The promises say that a revoked key does nothing. An ioc that [traded after its expiry](ioc-trades-after-its-expiry.md) was of the same kind.

**Cause.** An edit was checked only on arrival.

**Fix.** It now ends its old offer and places nothing. The audit fails a receipt after a revocation or a halt. [Entry 1701](../1701-a-veto-for-a-waiting-edit.md) has the options and the cost.

**Tests.** In `market`: `no_edit_that_waits_in_its_book_is_placed_after_its_keys_revocation`, `an_edit_is_placed_before_its_keys_revocation_is_answered_or_never` and `an_edit_that_waits_at_a_halt_ends_its_old_offer_and_places_nothing`.
