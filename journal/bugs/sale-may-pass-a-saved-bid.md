# A sale that finds some lots may pass a saved bid

**No bug.** [Entry 1202](../1202-a-sale-ahead-of-saved-bids.md#not-examined) feared it, since only a sale that finds nothing asks the sender (D5). But any other sale's picks go to the sender too, which refuses them all while it has answered a bid that the keeper has yet to run (`is_ahead_of`). A tester's 78 outages on real peers did not show it either.

**Test.** `healings::a_sale_that_finds_some_lots_passes_no_better_bid_that_was_saved` in `market` sends 42 sales around a healing. Without that refusal it fails: an ioc sells at 99 past the saved 100.
