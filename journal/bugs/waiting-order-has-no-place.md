# An order that waits with no place can be passed

**Open.**

**Found by** reading the rule (J7, J9), and then shown in the ledger's tests.

**How it shows.** A sweep of two legs waits for the funds that its owner's cancel frees. A later ioc takes its bid meanwhile. With one leg it keeps a place, and fills.

**Cause.** A place was for one market.

**Fix.** A sweep keeps a place for each leg that its home pays for (J9). [290](../290-who-may-go-before-a-claim-that-waits.md) says why an order that has yet to own its funds can have none.

**Test.** `market` `ending_limits::a_sweep_of_several_legs_keeps_its_places_while_it_waits_for_funds`.

## An order that waits for a fill's proceeds

It counts from when it has them, so a later order can take its offer meanwhile. No ledger can prevent that and also keep a key with no funds from holding up a market.

Let a group have a claim open whose grant is slow to come. It gets an order that lacks funds, and then a funded one for the same offer in a third group. Compare two runs:

1. The grant pays somebody else. The first order's key may own nothing at all, so the second order must be served without a wait for that grant.
2. The grant pays the first order's owner.

Until the grant is heard, both groups of the market have had the same inputs in both runs. So the second order has the offer in run 2 as well, and its fill is final.
The only other course is to wait in run 1 too. A busy group always has a grant unheard, so any new key could then delay every taker, for good and at no cost.

The proof is for a grant that is unheard. A sweep's proceeds may be known before they are sure, but a sweep can be made to fail at no cost (C6), so the same two runs exist.

**The answer is true.** An instant exchange without those funds would have refused the order. This one runs it once it has them, and says what it then got. On real peers that was nothing, as the balances and the audit showed.

**Tests.** Expected to fail: `known_issue_a_later_order_passes_one_that_waits_for_a_fills_proceeds`, which is run 2. `an_order_that_never_has_its_funds_holds_up_nobody` is run 1.

**In format 7** ([1000](../1000-one-matching.md)) no order that waits for funds has a place, even if its own cancel will free them. Format 6 kept one for that. Test in `market`: `ending_limits::known_issue_a_later_order_passes_one_that_waits_for_a_cancels_funds`.

## Why the line cannot keep a place for it

This is reasoned, and nothing was built. A cancel frees its funds only if its offer is not taken first, and it may be in another book.

- **A place in the book** would wait for an end in a second book. That end can be behind a place there, which waits for an end in the first. Two keys can close that ring at will, and the line's one guarantee is that an entry waits only for those ahead of it.
- **A place in the paying group,** as in format 6, holds back later orders that have been opened. A member can then read one, and cancel ahead of it, since a fence passes only what has been sent. To hold back the fences as well closes the same ring.
- **A refusal** would be true, but would break every program that cancels and places in one request.

An edit is the form that has a place, since its end and its order are one entry in one book.
