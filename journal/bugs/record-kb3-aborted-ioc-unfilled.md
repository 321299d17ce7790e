# An aborted ioc was reported as unfilled

**Found by** the outside check (KB3, seed 8201), and shown again by an independent test of clients' records (`record-kb3-aborted-ioc-unfilled`).

**How it showed.** An ioc passed its owner's offer, and its maker group was then not heard for 3 s. It was answered `unfilled`, as if the book were empty, though an offer within its limit had rested all along. The checker had been loosened to excuse it.

**Cause.** The maker group cancelled the own offer as soon as the claim came. A refusal must have changed nothing, so the order completed instead, and a `Completed` has no reason.

**Fix.** `Rule::OwnOffersAside`. A claim only reserves its owner's offers, as a fok's did already. They close if the fill commits. If it aborts, nothing has changed and the order is refused as `fill_aborted`.
That holds also for [a claim that finds only own offers](core-dead-claim-cancels-later-offer.md), and for any number of them, 256 to a fill.
The simulator then found a fill that the panel committed while the home had not had the maker group's note (seed 7101320). So a group that has set own offers aside is Ready only after the home, which has then read the note.
That first left out all sweeps, though only one of three or more groups is gathered by its home. Seed 31005646, one in 5,659, showed it.
An answer thus names just the offers that its order ended, whenever a partition comes. The checker's and the simulator's excuses are gone.

**Cost.** An order that meets an own offer is answered a round trip later, the offer closes one hop later, and each further 256 take a round trip.

**Test.** `market` `answers::an_ioc_whose_fill_is_aborted_says_so_and_leaves_its_owners_offer`, `an_order_names_its_own_offers_though_only_the_panel_joins_its_two_groups`
and `a_claim_that_finds_only_own_offers_ends_just_those_that_it_names_whenever_a_partition_comes`.

**The rest.** An ioc that has already changed something completes when its next fill aborts: it has replaced an order, or traded or cancelled 256 own offers in an earlier fill. Until format 5 its answer did not say why the rest was released.
`Completed` now has that reason, in 3 bytes, unless no more was offered. A stop, a cancel and an expiry are reasons too. Every client shows it in words of its own, since a refusal's may say that it is safe to sign again.
The tests are `an_aborted_ioc_that_replaced_an_order_says_that_it_was_aborted` and the three after it.

**Tried.** Refusing an ioc that had not traded said `fill_aborted` of orders that had closed others, and left those unnamed. Listing the `Aborted` record in the answer made released clients reject it as forged.

The maker group no longer waits for the home: [its mark carries the note](../301-own-offers-in-the-mark.md).
