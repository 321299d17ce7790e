# Turns through an outage

**Decided.** [D16 to D18](../docs/protocol/book.md#faults) have the rules. They finish what [the line](1510-one-line-for-each-book.md) had left on paper.

## A saved bid finds its book down

A sender that is alone answers bids that its book has not seen. Such a bid keeps its turn only if the book is down when it arrives. The keeper guessed that from the bid's age, and a bid from the last 2 s of a cut looked new.

| Option | Verdict |
|---|---|
| The sender marks each saved bid, as the design had it | Not enough. A bid that was sent before the sender gave up is signed already, and is ahead of any mark. |
| Refuse the bids that are under way, and save only unsent ones | Exact, and needs no clock. But every bid of a cut's first 2 s would be refused, and a gtc is meant to rest in a cut. |
| End each such bid, and enter it again with a mark | One id would have two lives in the book, with the first one's picks still open. |
| Always go by dates | With no fault, an ask that has been answered as resting would then take a bid that was on its way. |
| **One mark for what follows, and a wait for what went before** | Chosen. |

So the sender says once in its stream that it is alone. And it answers no bid as saved until the orders that it has sent up to then are 2 s old, which is the age at which the keeper takes them for a sign. The wait needs no margin: a sale that follows the answer has as far to go as the bid. Only the answer waits, so cancels are as quick as before.

The mark is the answer to question 0, since wire 5 has no room for a new field.

## An edit in an outage

The design had offers that cross leave the book and join the line, so that one scan would clear them. **That does not work.** The line lets a new order rest if it crosses nothing in the book, and a waiting order then takes it at the newcomer's price. That is sound for a waiter with no answer. These have theirs, so everything would have to wait behind them.

If everything waits, the book may as well stay down. So it does, until the edits that would be in the cross rest, and what arrives meanwhile is not looked at. To refuse those arrivals, or to run them as in the outage, would only move the bug to the edits among them. The audit and the checker need nothing new for that, since the book's `Up` just comes later.

## The judge

`Kind::Troubled` runs 14 calls around one cut, one-way cut or pause of 0.1 to 6 s. Most are within 40 ms of its start, its end, or the moment 2 s in.

No instant exchange explains an outage: an offer can be cancelled after a crossing order has been answered, and before the two trade. So lots that neither traded nor rest at the end are left out, with all ends. That changes no trade of an instant exchange. The same judge then has to explain the rest, in an order that keeps to the times of the answers. An order that nothing was aimed at keeps its size. So does a taker that was given no reason, unless a fill of that race aborted.

It cannot see an order that passes lots which are later cancelled, or a false refusal.

| The book | Races with no explanation |
|---|---|
| Before | 12 of 2,000 |
| With the first two rules above, and [F9](1721-later-fills-fail-too.md) | 10 of 4,000 |
| As it is, on fresh seeds from 2,000,000 | 110 of 100,002, and one that the audit fails |

It found these, beside what was known:

- An edit had its early date in a cross, and a late rank at its price.
- A sale went past a bid that had been reduced alone, since the sender left out the whole pick.
- A stale fok, which a paused keeper ran before it noticed anything, cost all the saved bids behind it their dates. Only a bid that may rest does that now.
- An order that had yielded to its owner's offer rested with its date, though others had traded past it. That came with [another fix](bugs/sale-is-refused-for-a-cancelled-bid.md), and showed in 2 races of 12,000.
- A message's age and its order's age were tested apart, and each could be just short of 2 s.

## What is left

[1901](1901-no-turn-ahead-of-a-trade.md) and [1902](1902-claims-follow-the-keepers-fills.md) have since dealt with these, and the test excuses nothing.

The test let a race go unexplained only if the keeper's own moves show one of these:

1. A claim settled past a keeper's fill that then failed ([1721](1721-later-fills-fail-too.md#what-is-left)).
2. A bid was on its way in a cut, and a sale settled meanwhile. The book then goes down, and the bid has its date, so that it is ahead of an ask which was ahead of that sale. No answered order is passed, but no single order of the three explains it. To date such a bid by its answer would let any member get in ahead of it for 2 s.

Those two were 106 of the 110. The test does not excuse the other four, which lie outside its usual seeds:

- In races 2,001,800, 2,014,472 and 2,071,688 [an order waited in the line as its book went down](bugs/order-that-waits-as-its-book-goes-down.md).
- In race 2,094,390 a sale's fill came back short, since a bid had been ended alone. A later take had meanwhile had the lot that the sale would have gone on to.

In race 2,026,169 [the audit fails an honest history](bugs/audit-misses-a-stop-in-a-cut.md).
