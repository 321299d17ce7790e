# An offer that gives way to its owner stays open to others

**Problem.** An order that met its owner's offer reserved it at once. It waited out the delay only if it found nobody else's, and only by searching 1,024 offers.
So one lot bought from someone else pulled any offer at once, and an honest order behind 1,024 own offers was passed.

| Option | Verdict |
|---|---|
| No wait at all | The simplest. A self-trade comes by the paying group's stream, so it passes no order of that group. But it beats a sweep from a third group: 7 of 20 races in a room, and 12 of 20 between sites. |
| End the offer, and leave it in the best prices | The owner's gtc would rest across it. Claims wait for that cross, the close waits for the claims, and only the close clears the cross. |
| The same, hidden, with the order walking past its own | Each further fill walks all that the earlier ones met. A cap on that lets 4,097 offers stall a market. |
| **Hidden, and kept by owner** | Chosen. Others' claims merge the owners' lists, and an order skips its own in one step. |

No claim waits for the delay now, so an order that meets only its owner's offers is answered a delay sooner. The mark is an existing record: a claim's refusal as `self_trade`.

**Costs.**
- An answer lists offers that may still trade until they close. Its owner's reads wait for that. A script on real peers found that they did not at first.
- Such an offer is in no cross. So a gtc that arrives meanwhile does not take it, and a later ioc can.
- The auditor cannot tell an aborted fill from one with no trades. So it never again objects if a claim passes an offer that once gave way.
- A named claim at first waited for the hidden cross, and ran out of time.

**Left.** The answer's list is still named as offers that were cancelled, and one of them may fill whole and never close. The outside checker saw that, and now asks only that each has ended.
To make the list final, the order's answer would have to wait for the maker group's word that those offers have closed. That costs such an order the delay and a message, and a sweep, which its certificate answers, a new kind of answer. It was not built.
