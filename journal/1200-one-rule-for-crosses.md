# One rule for crosses

## The problem

The outside checker's runs failed now and then, mostly as "no offer is passed" at a healing. In 32 runs of seeds 1, 3, 4 and 6 on a busy machine, 5 failed. The book had three rules for a cross: by price where lots had come back, by date where either order had rested while it was down, and by whether an order had ever been parked. Each failure lay where two met, and [1033](1033-an-offer-that-closes-on-a-late-word.md) had already patched two such places.

| Record | What happened |
|---|---|
| Seed 3 | Two asks had rested while the book was up, and their fills failed. The earlier took a bid of the outage, by date. The checker wanted the cheaper, by price. Both followed D16. |
| Seed 4 | An ask took ahead of an edit that was dated earlier, and had come to rest later, while the book was still up. Again both followed D16. |
| Seed 4, in the CI | `was_parked` was never cleared, so after a second outage orders crossed by price. |

## The rule

**Of all offers that cross an earlier one, the earliest takes the best of those.** That is what an instant exchange would do, given the offers in their turns. It depends on nothing but the offers that are there.

| Option | Verdict |
|---|---|
| Clear `was_parked` when the book goes down | Mends the third row alone. |
| Always by price | A later, bolder order takes the offer of a bid that was saved in a cut. [1012](1012-hidden-lots-and-crosses.md) ended that. |
| Always by turn, with a search for each step | Quadratic in the 65,536 bids of a backlog. |
| Always by turn, with a mark for the order whose turn it is | The mark must be cleared at the same moments in three books. |
| **Always by turn, and an order takes in the step that unparks it** | Chosen. `is_late`, `was_parked` and the wait behind parked orders are gone. A cross of two orders takes two steps, not one. |

**This changes one outcome.** Where lots come back under two bids that have rested across them, the first now has them, and not the higher. The higher used to get them at the ask's price, which no instant exchange gives: with the ask there all along the first bid has it, and with the ask arriving anew it trades at the bid's price.

A bid's date is a hop before its arrival. So one that rested while the book was down could count as earlier than one that was sent before it, and had run while it was up. A bid's turn is now no earlier than the last such.

## The checker, for a second reader

It had the same three rules, and let either order take in a tie. It now has the one rule and a total order, so it allows one taker where it allowed several. It also looks at every cross, and not only at rivals for the same offer.

| Forged record | Change |
|---|---|
| `a_cross_that_is_left_or_cleared_out_of_turn_is_caught` | The true and the false taker have changed places, as above. |
| `an_order_of_an_outage_that_goes_ahead_of_one_that_it_followed_is_caught` | Replaces 1033's `lots_that_came_back_in_an_outage_*`. Its true story is still true. |
| `an_earlier_cross_of_two_other_orders_is_not_passed` | New |

The naive twin still parks, since each step is an event. But it holds each pick against the rule as it stands above, by a search of all offers.

## Two more rules that an outage needs

- **No plain order waits while its book is down.** Its sender may have answered it as saved. [The bug](bugs/saved-bid-waits-and-is-passed.md).
- **A bid that arrives 2 s late puts its book down**, by its sender's own clock, as a late claim did already. It then crosses by its date. [The bug](bugs/match-pairs-by-price.md).

## Two failures that were not the product's, for a second reader

- **"Offers stay fillable", seed 3.** An owner's take passed its own bid, and its answer listed the bid as ending. All peers were killed. The owner then cancelled, and the sender closed the bid alone, as cancelled (D18). The check took the take's empty answer for "gone". A self-trade is a cancel (D8), and no keeper can stop a sender that is cut off from closing first. So an offer that an answer lists counts as being ended, but only in a fault, and only if no later order had any of it. `an_offer_that_its_owner_passed_is_gone_only_*` has all four sides.
- **"The network recovers", seed 4, twice.** A member had been caught equivocating, and the group had over 10,000 rows when another got a new key. `member approve` then asks for `--allow-pause`, as the manual says. The harness ran the same command for a minute. It now does as it is told.
