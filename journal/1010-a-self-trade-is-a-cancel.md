# A self-trade is a cancel

## The problem

An order ended its owner's offers in its way at once. So a self-trade took an offer back with no fence and no delay: in 37 ms, in a market with a delay of 1,000. In `sim --fairness`, `TipOffSelfTrading, FarSweep` let the liar win 4 races of 24.
O6 must stay: the newer order goes on, and the older offer ends. [976](976-a-bid-that-meets-its-own-ask.md) refused "cancel newest" for that.

## Three demands, of which any two can hold

1. Others can take the own offer for as long as a cancel would have taken.
2. The new order keeps its turn.
3. The trades are an instant exchange's.

Alice asks 100, and Carol 101. Alice buys one lot at 101, and then Bob two at 102. By 2, Alice has Carol's lot. By 1, Bob has Alice's. An instant exchange gives Bob both, or neither.
Nothing tells a victim whose order was slow from a liar that has read Alice's, so no rule can choose by who is who.

## With no delay: all three, but for sweeps

A plain order needs no protection here. A liar's bid reaches the book behind the victim's, in the same stream, and a victim's ask is picked in the commit that opens it. Only a sweep of a third home is slower than the liar.

So the offer is set *aside*, on either side and for any kind of order. Plain orders no longer meet it, and sweeps do, until a fence has passed. This is the mechanism that 976 built for an ioc bid, made the only one. `Displaced` is gone.
It also means that a gtc bid which is answered in a cut has ended no ask that its answer leaves out.

| | Before | After |
|---|---|---|
| `TipOffSelfTrading, FarSweep`, races that the victim won | 20 of 24 | 24 of 24, in a room, between sites and fenced |
| Messages for an ask that meets an own bid | 5 | 7 |
| Its answer | 3 commits | 3 commits |
| The own bid's close | 2 commits | 4 commits |

## With a delay

| Design | Keeps | Result |
|---|---|---|
| A. The order waits for the delay, and holds nothing | 1, 3 | Built, and on main for a short time (`fbcf6e49`). 8,000 races needed no new exception. But `TipOff, OwnOffers` fell to 18 of 24, since a cancel passed the order. |
| A, and ends wait for what it would take | 1, 3 | 10 of 12: behind 1,100 own offers, one step finds nothing to want. A further rule for that passed its test in `book`. A later *order* still passes it, so a member that reads it can buy first. |
| The order waits and holds, as an edit does | 1, 2 | Not built. It breaks 3 as B does, and the trader waits up to a second. |
| Only an order that would pick nothing waits | 2, 3 | Not built. A liar is out for the spread on one lot. |
| **B. The order goes on, and the offer stays for other owners** | 1, 2 | Chosen. It is format 6's rule. |

A broke a promise, that an order's place is fixed before anyone can read it, and six of format 6's tests. B breaks only our aim for the judge, and only where founders have asked for a delay.

So the judge has a second exception, in markets with a delay alone. In 10,000 races, of which a seventh have a delay, 1.1% needed the edit's and 1.4% this one. Its races have 3 to 12 traders, so they meet their own offers far more than real ones do.

## Details

- The keeper's `Restore` waits as a cancel does. The sender's `Displace` waits for it, and `Restore` ends the offer if it finds that there. So no order needs a time of its own.
- An offer that is passed while a cross is cleared does not stay. A later order would take it ahead of one that rests across it.
- A post-only order counts an offer that stays as one that it would take, for the same reason.
- A sweep that would pass an own offer waits out the delay. It has no turn to lose, and ends that offer only if it settles.
- The depth shows the offer until it closes. Format 6 hid it, though it could be taken.

A second account can still take any offer at once. No rule here changes that.
