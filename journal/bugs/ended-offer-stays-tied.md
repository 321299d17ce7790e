# An offer that had ended blocked its market for as long as a sweep held it

**Fixed.**

**Found by** an independent check of a record of clients under faults.

**How it showed.** A sweep in doubt held an ask at 100, which then expired. A post-only bid at 110 was refused as `would_take`, and an ioc for the ask at 120 as `contended`. In a split, a bid and an ask at 120 rested side by side until it healed.

**Cause.** No claim may pass a tied offer for a far worse price (C7). A tie noted its best price once, and kept it until its fill ended.

**Fix.** A tie keeps its offers in order of price. Before a claim is judged, a waiter is served or a best price is told, its dead best offers are dropped, by the same test that the book uses. Each is dropped once. A tie with none left is in nobody's way, though its market still pays for it.

**Test.** `market` `shelter::an_offer_that_has_ended_is_in_nobodys_way_though_a_sweep_still_holds_it`, for an expiry, a cancel and a cancel-all. It fails without the fix.
