# One row for every order

## The problem

With one book, a paying group does the same work whether it keeps the book or sends to it: it escrows an order, reserves it for fills, and turns rulings into records. Two things were new. An ioc can be in several fills at once, since a taker with over 1,024 picks gets its fills side by side. And it can be the `offer` of the keeper's `Match`, with no leg of its own.

Before, an ioc was a `Taker`: one Open, one fill at a time, and escrow counted by leg. A gtc was an `Offer`, with reserved lots and a list of the fills that hold it. Every rule about an arriving order was written once for each.

## Options

| Way | Why not, or why |
|---|---|
| Teach `Taker` reservations and several fills | That is a second `Offer`. Reserving, settling, closing, stops, fates and waits would each keep two cases. |
| A third table for arriving orders, which move to `Offers` when they rest | A gtc can be hit, cancelled or stopped while it arrives, so each of those would look in two tables. The move would also change its slot under open fills. |
| **Every order but a sweep is a row of `Offers`** | Chosen. An ioc is a row with a flag. `Takers` is left to sweeps. |

Only the last was built, so there are no figures for the others. The flag is tested in a few places: such a row is in no depth, list of orders, count of open orders or list of gone offers, and it ends with `Completed` or `Refused`, and no `Closed`. What an answer will say is kept beside the row, in `Arrival`, so an ask that rests at once allocates nothing that lasts.

## A receipt that is amended

A receipt says whether a `Completed` will follow. The keeper must write it before its book has run the order, since the row is ranked by it. Three ways:

- Always write `Completed`. That is one more record for every ask, and the asks' answers change for every client.
- Predict whether it will rest. That repeats the book's rules, and is wrong whenever the queue is behind.
- **Write "more follows", and take that back** if the order rests untouched in the same commit. Nothing has read the record by then. This is exact, and the same code answers a quote and a bid that is kept unsent.

## Records that kept their meanings

- **A post-only order that would take** now has a receipt before it is refused. The first version wrote `Released` and then `Refused`, as for an ioc. But a refusal is in no account's history, and Python reads `Released` on an offer as the return of a client id's bond, so that order would have stayed open there for good. It now gets `Closed` and then `Refused`. FIX reports one Rejected, whichever it hears first.
- **A bid that takes as a match's offer** first had no `Claimed`, since it is no maker. But a proof needs an Open or a `Claimed` behind each trade, and that bid's group has no Open. So every reservation has a `Claimed`, but for a taker whose own group opens the fill.
- **Shares.** A match of several makers gave its taker a share, and an answer takes only whole fills. That taker is party to every trade, so it now gets the whole. The old test for "needs no shares" looked only at the offers' owners, which here is the one taker. Passing the taker to it would have shown the makers to each other.
- **Gone offers.** A book does not say which order ended an own offer, and a match does not say whether its taker is a take. So both count as a named claim, and a broker then refuses a little less by itself.

## Where the design was changed

**A bid is in the depth from its answer,** and not from `Rests`. For a quote that is earlier, so a maker reads its own quote. For a gtc with fills under way it is later, as before.

**A refused ioc ended a later ask.** The sender gives up on a keeper that is cut off, and refuses the ioc. The keeper may never notice that cut, if it has nothing to send. After the healing it ran the old entry, which ended an ask that the owner had placed since. Format 6 had the same bug, and a test for it.

- The first fix looked at a claim's age when the engine asked for a grant. It changed nothing: the repaired stream brings the Open and its GiveUp together, so the engine never asks.
- The keeper now looks when the entry comes. If its claim is over, or past its deadline by the sender's own clock, the market goes down until a fresh question is answered.

**Still open:** if the cut comes just after the keeper has run the ioc, the own offer has ended and the ioc is refused, which says that it changed nothing. The sender cannot know. The cure is for the own offer to end only if a fill commits, as a sweep's do. That needs a fill even for an order that picks nothing.

**A fok can complete with nothing.** Its own offers end for good, so it cannot be refused if its fill then fails. The clients took that true answer for a lie, until the simulator met one.
