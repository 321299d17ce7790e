# An ask that its owner's take has passed comes back in a cut

**Fixed.** Found by [the outside checker](../1030-checking-the-one-book-from-outside.md#what-it-found), seed 23, as "offers stay fillable".

**Cause.** The keeper set the ask aside, and the sender answered the take and sent `Displace` in one commit. A cut held that message for 13.6 s. The fence lapsed after 2 s, so `Restore` brought the ask back (D8), and its owner replaced it before the `Displace` came. The answer lists it only as ending, which a client [checks](own-offer-listed-as-cancelled-still-trades.md).

**Why it is not fixed.** A keeper that hears nothing cannot tell whether its ruling arrived. If it did not, the sender answers alone and lists no offer, so the ask must not end. The ask could instead stay aside until the sender is heard. Its owner's ends would then have to stop waiting for that word, or a cut would lock its escrow. That was not tried.

**What holds meanwhile.** The answer is true. `healings::an_ask_that_an_answer_lists_as_ending_*` sends other owners' bids at four moments of such a cut. None gets the ask, which closes as `self_trade` at the healing. Staying aside would not close it sooner.

**Test.** `an_ask_that_its_owners_take_has_passed_comes_back_in_a_cut` in `market`.

## In format 8

No offer is set aside, since [a self-trade now ends the newer order](../1511-a-self-trade-ends-the-newer-order.md). The test above is replaced by `no_cut_lets_an_order_trade_past_its_owners_offer_or_end_it`.
