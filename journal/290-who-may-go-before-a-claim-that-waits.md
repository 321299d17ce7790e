# Who may go before a claim that waits

**Problem.** [242](242-limits-of-priority.md) left four wrong answers, each an exception that was made so that waits could form no ring.

| Bug | Chosen | Not chosen |
|---|---|---|
| [A claim passes a sweep](bugs/line-later-order-goes-first.md) | The sweep stands in all its lines. A group numbers all turns in one order, so its lines form no ring. | |
| A sweep passes a waiter for ties | It waits too, if a waiter could take one of its offers. | Dying starves rivals. So did waiting by the waiters' widest limit (`contests`, seed 4). |
| A match passes a claim | It leaves out the pairs whose taker is the later order. | A match that waits closes a ring with M6. |
| [An ioc passes a replacement](bugs/line-ioc-passes-a-replacement.md) | In a ring, the replacement's claim is served out of turn, if it is older than all ahead of it. | Refusing would let two keys shut a market. |
| [A cancel passes an order behind own offers](bugs/end-passes-order-behind-many-own-offers.md) | One fill goes past them all. | A longer hold is a free option. |
| [A sweep has no place](bugs/waiting-order-has-no-place.md) | One for each leg that its home pays for. | |

Ladders now say which claims of offers have ended. That replaces the guess from the order of a commit's events, the question after each refused gtc, and the queue of worst prices.

## What failed

- A bid that a match left out stayed the best price, so the claim ahead of it waited until it was refused. Its group now tells the best price of the older offers.
- The rest of a leg that was left out held up the claim that it was left out for. It now counts only for later claims.
- Legs were compared by `escrowed_at`, which M2 puts ahead. An older offer then looked later than a claim, and was passed (`random`, seed 147). The ladder now says how far ahead each is.
- Any awaited claim was served out of turn, and new gtcs passed waiters for ties (seeds 23 and 163). Now only a replacement's is.
- Any replacement's was. A reader saw that two keys could then make a ring after reading an order, and go before it.

## What cannot be fixed

In each case both orders are unanswered, so an instant exchange could have had them in either order.

- **A ring has to be broken.** Let each group send an ioc and then a replacement that crosses, and let each old offer close before the other's ioc comes. Each ioc is then after one replacement, and by receipt before the other.
  No order has all four, so a replacement must go before an earlier ioc, or an ioc must be refused or fall between an offer and its replacement.
  Two keys can make the ring at will. The first way would let a member jump, and the second would shut a market. So the ioc passes, as it would pass a cancel and a new order.
  Two crosses with a claim ahead of each taker make the same ring with matches. That is why a match heeds a claim for only 1 s.
- **An order that does not own its funds has no place.** A place holds up others. An unheard grant may pay any account (S1), so any key with nothing could keep places for good.
  Nor can a sweep's home vouch for funds in another group. Such an order counts from when it is funded; an instant exchange would have refused it.
  A replacement that comes to cross during its delay counts from the delay's end, like one that does not cross.
- **An end cannot wait for ever.** A commit's work is bounded (B2), and so is the hold (J7). An order with more of its owner's offers ahead than 3.5 s of commits can set aside is still passed.
  That was under 4,000 offers on links of 150 ms, and is now about 8,000 for each of those commits. Only that owner can bring it about.

## Cost

`load assets=60,rate=40000,seconds=8,seed=1 2 170`, in made-up time, before the ladders' change: the taker's p50 / p99 went from 717 / 1,463 to 773 / 2,068 ms.
An order that is left out needs a match of its own, and later claims wait for that.
