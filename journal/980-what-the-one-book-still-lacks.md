# What the one book still lacks

The one book is the only matching ([1000](1000-one-matching.md)). [946](946-the-books-exact-rules.md) has its exact rules.
This entry first listed sixteen bugs and four leads. [1010](1010-a-self-trade-is-a-cancel.md), [1011](1011-an-edit-counts-what-has-traded.md) and [1012](1012-hidden-lots-and-crosses.md) say how most went. This is what was left. [1220](1220-the-one-books-gate.md) follows up seed 21000072, the expiry, the race, the own offer and the upgrade.

## How it has been tried since

| By | Result |
|---|---|
| 100,000 fresh races, from seed 3,000,000 | About 1.1% need the exception for an edit, and 1.4% that for a delay's own offer. 37 failed. 33 of those had a delay; three were read, and in each the judge did not let a post-only order see an offer that stays. Three showed a fault of priority and one of the audit, which are fixed. |
| 24,000 more after those fixes, from seed 5,000,000 | One failed, and is listed below. A full 100,000 has not been run since. |
| Simulator seeds from 21,000,000 | The 73rd failed: 21000072, where a follow-up "cannot spend what a certificate gave it". It is not traced, and the run stopped there. |
| `sim --fairness`, 12 seeds | No liar won a race. |
| The outside checker, and testers on real peers | They found honest runs that the audit failed, and the first two bugs below. |

A tester on real peers at `a3251e98` broke no check of conservation, limits or running once, in 80,221 actions and 76 faults. That was before all three of those entries.

## Open bugs

Each has a line in `docs/known-issues.md`. The tests are in `market`.

| What a trader sees | Why it is hard | Expected failure |
|---|---|---|
| An ask's trade is dated after its expiry, by up to a hop, if the sender grants it. It was picked in time. | The sender dates it, and does not know the expiry. An earlier date could fall behind what it has told readers (S5). | `one_book::interplay::known_issue_a_bid_with_no_claim_*` |
| 4,096 sweeps under way make a snapshot of 18.8 MB, against a bound of 16.4. It was 21.8. | Each sweep's signed request is saved once for its attempt, its hold, its escrow and the engine. | `piles::known_issue_*` |
| Lots that an edit lets go are had by an earlier order that has waited, and not by a later one that rests across them. No instant exchange of the judge's gives that. | By one reading the book is right, and the judge lacks a waiter's turn. It was not changed to match. | `one_book::instant::known_issue_*` |
| If a failing sweep's home reaches the keeper well before the sender, a seller loses its trade, and the market is down for a round trip. | The sender has pledged those lots, and may not free them on the keeper's word. Waiting for it would add a round trip to every failing sweep of a third home. | `one_book::interplay::known_issue_a_failing_sweep_*` |
| An own offer stays open, though an answer lists it, if it is aside while its groups upgrade apart, or if the sweep that passed it is undecided then. | No entry outlives an upgrade, and no row has those offers. It matters first from format 7 to the next. | `upgrades::known_issue_an_offer_that_is_aside_*`, `known_issue_an_own_offer_*` |
| An over-faulted sender can end any ask, by a bid in its owner's name. | The keeper would have to check the signed request behind each bid that meets an own offer. | `one_book::false_sender::known_issue_*` |
| In a cut that the keeper has not noticed, a bid takes the best ask that it finds, and not the first that crossed it. | Only a book that is down goes by dates. | `turns::known_issue_a_bid_from_a_cut_*` |
| An edit that comes while the book is down holds nothing. | Nothing can be picked then. | `turns::known_issue_an_edit_that_comes_*` |

The outside checker's finds, which entry 1030 lists, are not followed up here. The worst is that racers are told `offer_gone` while the winner's lots are only picked, and its fill may yet abort.

## Limits that we accept

The design's four: an order can pass lots that come back, though by no more than 5%; an edit that takes does so as of its arrival, and rests as of its fence; a group that is cut off keeps the locks of its open fills; takers are refused for a round trip after a healing.

And these, which it did not list:

- In a market with a delay, an offer that its owner's order has passed can be taken for that long. That is a second exception to an instant exchange, and [1010](1010-a-self-trade-is-a-cancel.md) says why no design avoids it.
- An edit whose old offer's fill fails after all is closed as `contended`. It does not grow.
- A plain order that waits for an edit holds nothing, so a later one can pass it. That takes an edit which holds its owner's offer, or all that it could get, or lots that are over 5% better.
- An edit that its group places again loses its turn. If another entry names it by then, it completes with the book's reason, which may be `insufficient_funds` though funds have come free.

## Gaps in the checks

- The audit excuses a sender that refuses a pick of any bid that has been reduced. It does not check an order's date, or that an end waits for an order that only wants its offer.
- It needs a group's history from the start. With a pruned one it reports the gap, and says which books it could not check.
- The judge has no sweeps, switches or quotes.
- The upgrade was tried on real peers with 300,000 offers (4.1 s), not 2 million. Checkpoints were tried with 20,000 offers. Restoring a book of 12 million took 34 s on a busy machine.
- Sweeps and racers have not been timed against the old matching.
- `a_reduction_that_is_done_as_its_order_fills_*` passes without its fix, and `prove limit`'s dates have no test.
