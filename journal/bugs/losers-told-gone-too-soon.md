# A race's losers were told that an offer had gone, and it stayed open

**Found by** [the outside checker](../1030-checking-the-one-book-from-outside.md#what-it-found), as "offers stay fillable" and "one rival wins". It was never released.

**Cause.** Picked lots leave the book at once, and the book called an offer with none left gone. If the winner's fill aborted, they came back.

| Option | Verdict |
|---|---|
| Say `contended` while the lots are only picked | True, but every loser of every calm race would then be told to try again. The checker rightly refuses that ("contended is true"). |
| Have the loser wait in the book | A keeper hears that a claim has settled one commit after the buyer does. So buyers who lose would wait two commits longer than the winner. |
| **Rule `InDoubt`, and have the loser's own group decide** | Chosen. That group is in every fill that has the offer, and hears of each before the ruling. It learns of their ends in the commit that answers the winner. |

**Fix.** `market/src/trading/races.rs`. `InDoubt` was already a reason, so no format changes. A waiting loser's failure is `contended` until the fills settle, so an upgrade needs no row for it.

A sender cannot always tell whose lots a failed fill had: it may abort a claim whose grant it never heard. So any failure between the two groups since the take's escrow makes it `contended`. That may be said of an offer that did go, which costs a retry.

**Cost.** A seller who loses waits three commits, as the winner does, and not one. A buyer waits as before. Each contested offer costs one search of the open fills in each commit with a loser. That was not timed.

**Tests.** `one_book::races` in `market`. The first of them failed before the fix.

**Wrong guess.** That a cut-off loser must be released in 4.5 s in any case. Its own claim is [in doubt](record-kb16-cut-off-keeps-locks.md) until the keeper has refused it.

## What is left

- A **sweep** that names an offer which a plain order has picked is still told `offer_gone` at once (`Book::why_short`). Its home may be a third group, which is not in the winner's fill. It could retry as `contended`, at the price of a pause for each such loser, or wait in the book as it does for other sweeps. Expected to fail: `known_issue_a_sweep_is_told_that_an_offer_is_gone_whose_winner_then_fails`.
- By reading, a take of an offer that is set aside (D8) is told `offer_gone` too, and that offer [can come back in a cut](passed-ask-comes-back-in-a-cut.md).

## Sweeps, since fixed

A sweep was also told `offer_gone` of a bid that had yet to reach the book. Both had one cause: the book spoke of an offer that only its own group knows. That group refuses the sweep in any case, so it now looks (`lacks_named_offers`), and says `contended` while the offer is open. The sweep then tries again, which costs a loser 10 ms and one more attempt. Waiting in the book would have needed a new kind of wait in three books.

A sender that is ahead of its keeper likewise turns `not_enough_offered` into `group_unreachable`, as it did for plain asks. The tests are `healings::a_sweep_is_not_told_*`.

## A winner that ends in the same extract

The checker found one more way, after all peers were killed. A sender heard the winner's grant, the losers' rulings and the winner's abort together. The engine applies a whole extract before the ledger follows its events, so at the rulings it had already forgotten the grant, and no fill seemed to have the ask. A loser now also waits for each claim that has ended in the engine and not yet in the ledger, which takes no time.

We first guessed that a claim which has been given up records no grant. A test for that passed with no fix. The test is `healings::a_loser_is_not_told_*`.

## In format 8

No offer is set aside, since [a self-trade now ends the newer order](../1511-a-self-trade-ends-the-newer-order.md). So no take is told `offer_gone` of one.
