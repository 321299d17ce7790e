# An offer that closes on a late word

The checker's model was corrected after two runs had failed. **A second reader should judge it.**

## The problem

On a loaded machine the suite's seeds 1 and 4 broke "no offer is passed" and "no needless shortfall", five times in all. Each breach names one of two offers, and both have the same story.

| | Seed 1, an ask | Seed 4, a bid |
|---|---|---|
| Its owner's order passes it, and the keeper enters `Restore` | 2-639 | 1-226 |
| The sender is cut off. `Restore` runs, and the offer is back | 2-706, 1.8 s later | 1-255, 1.8 s later |
| The sender's `Displace` comes, and the book ends the offer | 2-732 | 1-304 |
| Its group certifies `Closed`, as `SelfTrade` | 2-732 | 2-401 |
| The owner's answer lists it as ended | Yes | Yes |
| The checker says that it was passed, or left | 2-757 | 1-370, 1-649 |

So the checker wanted a trade with an offer whose escrow had gone back. D8 says that such an offer "closes after a fence and any delay", and both did. The model knew one order of events only, `Displace` before `Restore` runs. In the other it kept the offer for good. The audit's own replay has both orders.

## The options

| Option | Verdict |
|---|---|
| The product leaves the offer open once it is back | No. The owner's answer says that it ends (O10). |
| The model doubts an offer that is back | No. A keeper could then hide it for as long as the sender is silent. |
| The model drops any offer that a `Displace` names | No. A sender could end an offer that nobody passed, or skip the fence and delay. |
| **`Displace` ends an offer whose last `Restore` has run** | Chosen |

That `Restore` has been held to the fence and the delay. Until the `Displace` the offer is owed to takers, as before. Three checks get stricter: a later pick of it breaks "picks are on offer", it must close in time ("ends close offers"), and it may not go from under a waiting edit ("holds are kept").

D8 did not say that the offer is back meanwhile. That stood only in the formats' source and the book's, and D8 now has the sentence. No run's seed, load or limits changed.

## The forged records

`an_offer_that_a_self_trade_passed_is_owed_until_the_senders_late_word_and_no_longer` in `books.rs` has the true story, and four that are caught: the offer is passed before the word, after a word for another offer, or after a word for one that was never set aside, and it is picked after the word.

## A second correction: lots that came back in an outage

One of four further runs of seed 1 broke "no offer is passed" in another way. **This too is for a second reader.**

A bid at 1005, escrowed at 5.2 s, reached its book at 18.1 s, before the keeper had noticed an outage. Its fill failed, the book went down, and its lots came back. A bid at 1000, escrowed at 14.7 s, then came to rest. At the healing the first bid took an ask at 1000 that had rested since 3.0 s. The checker wanted the second to go first, since it dates an order that rested while the book was up by that moment.

The first bid had the better price, the earlier escrow and the earlier arrival. D16 has two rules. Where lots come back, "the newer of the best bid and ask takes the older". Dates order only those "that came to rest while the book was down", and neither the taker nor the ask had. The model went by dates if just the rival had rested then. It now does so if the taker or its maker did. An older and better rival is ahead in either case, as before.

`lots_that_came_back_in_an_outage_go_to_the_best_bid_from_before_it` has the true story, and two that are caught: the rival has the better price, or the ask rested while the book was down.

D16 does not say how an order that rested while the book was up ranks against one that rested while it was down. The book, and the checker, date the first by its arrival. So by our reading of `uncrossing.rs`, that bid would have come behind the second for an ask that had rested in the outage. No run was seen to do so.

## What six networks side by side showed

The suite's seeds 1, 4 and 6 ran as they are, with 60 to 200 runnable threads on 32 cores.

### A fault of the book

At a healing an ask at 999, whose fill had failed, took a bid ahead of an ask at 998 that was also the earlier by its date. The better ask had rested in the outage, so it was parked. That left two orders which had both rested while the book was up, and those crossed at once, past it. The checker was right. The CI saw the same between two bids.

Such a cross now waits for the earlier orders that are parked, in the book, its naive twin and the audit. `lots_that_came_back_do_not_pass_a_better_and_earlier_order_of_an_outage` has the story.

### Two more corrections, for a second reader

| Check | The record | The rule | The model now |
|---|---|---|---|
| waits have causes | With a deadline of 1.8 s, a take waited until a sweep's pick was 2.15 s old. The model allowed 2.05 s. | D15's 2.25 s outlasts the deadline of a sweep's other groups (F8), which is half way to the appeal. By default that is the deadline and 250 ms, which the model had taken for the rule. | The later of the two. "Sweeps hide nothing" demands that longer wait too. |
| best offer first | An ioc took 4 of a bid's 5 lots and went on at the same price. A sweep had picked the fifth, and failed before its grant. | D15: it waits only for a better price or more lots. | An offer that had no lot unpicked when the order ran was not free. |
| best offer first | An ioc picked all its size, its fill aborted, and it was answered with `group_unreachable`. | D16 | It came up short only if it picked less than it was signed for. |

"Best offer first" read only an offer's claims, which show no pick that fails before its grant. It now asks the keeper's commits too, where a record has them. Its forged records in `claims.rs` are still caught. The wait has new ones on both sides, in `a_wait_for_a_sweep_ends_half_way_from_the_deadline_to_the_appeal`.

## Still open

All three have since been mended ([1200](1200-one-rule-for-crosses.md), [1201](1201-the-checkers-rare-failures.md)).

- **A sweep is told `offer_gone` of a bid that has yet to reach the book.** The bid had been answered by its receipt 7.9 s before, as an outage of its keeper began. At the healing the sweep ran one commit ahead of it. A take asks the sender in that case (D5), and a sweep does not (`Book::why_short`). It breaks "one rival wins", and the checker is right.
- **A member aborted**, once, in seed 1. It stopped answering about 2 s after an outage that had halved its group. Our script had deleted its log.
- **After a second outage, orders of the first cross out of turn**, once, in seed 4. The first healing's fills failed, and at the next an ask at 742 took ahead of an earlier one at 1000. By reading, `was_parked` is never cleared, so that ask was not parked again. D16 says that such orders cross in the order of their escrow.

With all of the above in, 15 of 16 runs passed: seed 1 all 11, seed 6 both, and seed 4 two of three.
