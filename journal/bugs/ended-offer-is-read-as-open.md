# An ended offer was read as open

**Fixed**, except while a fill in doubt holds part of the offer.

**Found by** an independent test of the ledger. An offer of 10 that had ended with one lot in doubt was listed with all 10 remaining. When thousands expired together, reads listed those that had yet to be closed.

**Cause.** Reads of orders took the table of offers as it stood, and never asked whether an offer was live.

**Fix.** They use the same test as claims do. An ended offer is left out, unless a fill holds part of it. A page that would pass over more than 4,096 ended offers waits for them to be closed, which is the only cost.

**Tried and undone.** Such an offer was read with its size cut to what had filled or was held. An independent test showed an order for 10 with an amount of 1, and later 10 again. An edit of the price signs the size that it reads, so its repeat was called another action. The read needs a field for what was released, and so a new form of answer in every client.

**Tests.** `reads::no_read_lists_expired_offers_that_have_yet_to_be_closed`, in `market`. Expected to fail: `known_issue_an_ended_offer_is_read_with_only_the_size_that_is_in_doubt`.
