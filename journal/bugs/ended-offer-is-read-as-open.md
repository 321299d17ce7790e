# An ended offer was read as open

**Fixed.**

**Found by** an independent test of the ledger. An offer of 10 that had ended with one lot in doubt was listed with all 10 remaining. When thousands expired together, reads listed those that had yet to be closed.

**Cause.** Reads of orders took the table of offers as it stood, and never asked whether an offer was live.

**Fix.** They use the same test as claims do. An ended offer is left out. If a fill in doubt holds part of it, the list is provisional and names that fill, as it does for an ioc. Its fate, and Python's `fetch_order`, then have only that part remaining. A page that would pass over more than 4,096 ended offers waits for them to be closed, which is the only cost.

**Tried and undone.** An offer that a fill held was listed with its size cut to what had filled or was held. An independent test showed an order for 10 with an amount of 1, and later 10 again. An edit of the price signs the size that it reads, so its repeat was called another action. A field for what was released would be a form of answer that released clients cannot decode.

**Tests.** `reads::no_read_lists_expired_offers_that_have_yet_to_be_closed` and `an_ended_offer_is_in_no_list_and_its_fate_has_only_the_size_that_is_in_doubt`, in `market`.
