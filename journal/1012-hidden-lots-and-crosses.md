# Hidden lots, crosses, and a commit's shares

## Lots that are hidden

A sweep's picks and an edit's holds can come back at their owner's will. Only an ioc or fok was kept from passing them at any price, and only for a sweep. A gtc did not even have to trade: it could rest at 900 over a hidden 100, and be sold to.

Now there is one rule. No order trades or rests over 5% past lots that are tied or held. It waits for the holder, or else ends as `contended`. An order that never rests, and would get nothing but for held lots, waits too. That was also why a take was told `offer_gone` of a live offer.

| Also considered | Why not |
|---|---|
| Run the edit as soon as another order wants its lots | Exact, but two asks would then take any ask back ahead of the fence. |
| Have every order wait for a holder | The jam that the one book ended. |
| Let the far gtc rest out of sight | One more state, in three books. |

A plain order that waits holds nothing, unless it waits for a sweep. So it runs at one moment, which removes the second exception that [969](969-judging-the-one-book.md) found. Ends still wait for it.

Three things failed on the way.

- An edit came to hold an offer for which a take waited, and the take was refused. So it waits for later holders too.
- That holder could wait for the take. Each woke the other without end (`book`, seed 421). It now waits only for one that waits for nothing as late as itself.
- Lots that an edit let go went to a later waiter, ahead of an order that had rested across them (3 races in 100,000). A cross is now cleared first, unless an earlier order is due.

## Crosses of an outage

A bid that was saved in a cut arrived last, so it counted as the newer. A post-only one was closed by an ask that came 2 s after it, and a later, better order took the offer of the first.

Each order now has a date, after all that the other group had said. Where a cross has an order that rested while the book was down, the later is *parked*, and those come back earliest first. Only orders that cross are touched, so an upgrade's millions cost nothing more.
In 300 random outages the trades are those of a book that was up.

The audit used to guess when a keeper cleared a cross, and failed an honest run as a market came up. Each step is now a move, `Uncrosses`, so it guesses no more.

Testers on real peers then found two more honest runs that it failed, both from these changes. A taker was parked only for its first maker, though the audit asked that of each. And an entry waited for an aside offer that had expired, which the audit had dropped.

## An ask that finds nothing

A keeper with nothing to send does not notice a cut. It told sellers that nothing was there while the sender had answered bids as saved. It also cannot know a bid of another market.

Such an ask now opens a fill with no picks, and the sender's refusal gives the reason. That needs no new message. It is skipped if the sender has answered a question of the last 1.5 s, as in any busy market, and for a take of an offer that the book has. So of 300 racers the losers still hear at once.

## Shares

| Fault | Now |
|---|---|
| 256 failing foks of one owner took all of a commit's 16,384 visits | Under 4,096. Once an owner's large foks have met 1,000 offers in a commit, its others are `contended`. The book does that, so the audit can check it. |
| 16 foks of 1,000 offers made a commit of 3 MB | Under 1 MiB, since a pick counts as four visits. |
| One market's long orders held up another sender's | Each sender may have 256 visits after the budget is spent, up to twice that. |
| Each stop was kept for a keeper that is away | Only an owner's first in each market. The offers that it spared get ends of their own. |
| Each stopped trade was counted against each of 256 stops | It stops at the first that wants it. |
| A pile of sweeps had a snapshot of 22 MB | 18.8 MB, since a book's part no longer copies the signed request. That is still past its bound. |
