# An aborted ioc was reported as unfilled

**Found by** the outside check (KB3, seed 8201), and shown again by an independent test of clients' records (`record-kb3-aborted-ioc-unfilled`).

**How it showed.** An ioc passed its owner's offer, and its maker group was then not heard for 3 s. It was answered `unfilled`, as if the book were empty, though an offer within its limit had rested all along. The checker had been loosened to excuse it.

**Cause.** The maker group cancelled the own offer as soon as the claim came. A refusal must have changed nothing, so the order completed instead, and a `Completed` has no reason.

**Fix.** `Rule::OwnOffersAside`. A claim that is granted trades only reserves its owner's offers, as a fok's did already. They close if the fill settles. If it aborts, nothing has changed and the order is refused as `fill_aborted`. The checker's excuse is gone.

**Cost.** An own offer closes one hop later. Three cases still complete with no reason when their fill aborts: an ioc that replaced an order, one that has traded in an earlier fill, and one with over 256 own offers in its way. And a claim that finds only own offers has no fill to wait for, so it closes them at once. If a partition loses that word, the order is refused as aborted, and only the account's history has them.

**Test.** `market` `answers::an_ioc_whose_fill_is_aborted_says_so_and_leaves_its_owners_offer`. `known_issue_an_aborted_ioc_that_replaced_an_order_does_not_say_that_it_was_aborted` and `known_issue_a_partition_loses_the_word_of_a_claim_that_found_only_own_offers` are expected to fail.

**Not chosen.** Listing the `Aborted` record in the answer, or a new field. That would cover every case, but released clients reject such an answer as forged.
