# An ended offer was read as open

**Found by** an independent test of the ledger. An offer of 10 that had ended with one lot in doubt was listed with all 10 remaining. When thousands expired together, reads listed those that had yet to be closed.

**Cause.** Reads of orders took the table of offers as it stood, and never asked whether an offer was live.

**Fix.** They use the same test as claims do. An ended offer is left out, unless a fill holds part of it, and then only that part remains. A page that would pass over more than 4,096 ended offers waits for them to be closed, which is the only cost.

**Tests.** `reads::an_ended_offer_is_read_with_only_the_size_that_is_in_doubt` and `reads::no_read_lists_expired_offers_that_have_yet_to_be_closed`, in `market`.
