# A crossed book cleared 64 offers every 2 s

**Found by** an independent test of the ledger (`panel-crossed-book-clears-64-at-a-time`).

**How it showed.** After a short cut, an ask and a bid stayed crossed for 37 s behind 1,536 post-only asks.

**Cause.** A match pauses if it aborted and its first offer is still there. Offers that have given way are still in the table, closing, when it ends. So each match that cancelled 64 doubled the pause.

**Fix.** `Rule::SteadyMatching`. A first offer that is closing counts as gone.

**Cost.** None. It took a round trip for each 64, and since format 5 for each 1,024 after the first 64.

**Test.** `market` `crowds::a_cross_behind_many_offers_that_give_way_is_matched_at_once`.
