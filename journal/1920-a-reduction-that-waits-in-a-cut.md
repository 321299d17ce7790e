# A reduction that waits in a cut

**Decided.** A reduction below what open fills hold waits for them in a cut and across an upgrade too. In a cut it first frees all that they do not hold ([D18](../docs/protocol/book.md#d18-a-sender-that-is-alone)).

## The problem

Of a bid of 10, a fill in doubt holds 6, and the owner reduces it to 5. Four lots can be freed now. Whether the answer is "5 are on offer" or "it has gone" is known only when the fill ends, which may be at the healing. One record had to say both, so the ledger [cancelled the order](bugs/reduction-cancels-an-offer-that-never-traded.md).

## The options

| Option | Verdict |
|---|---|
| Wait, and free nothing | Built first. Of 917 tests, the one that a cut-off group releases its escrow failed: 1,000 atoms stayed locked, where 300 should. |
| Answer at once with a size of 6, and shrink it later (reasoned) | The answer is above the size that was signed, and the later step needs a record too. |
| A new kind of record for the first step (reasoned) | A dozen readers follow an order's size, in every client. Each that missed it would show a wrong size, and a client of 0.7.0 could not read that account's history. |
| **A `Reduced` that answers no action** | Chosen. Every reader already takes it for another program's reduction. |

Its id is the reduction's, with an admit-by time of 0. The audit allows it only while a reduction to that size or less waits, and only down to what fills hold.

An upgrade needs no such step, but one more row, which gives a waiting reduction its size.

## What it removed

The ledger closed an order for a reduction in three places, and only one told the book ([a bug](bugs/reduced-bid-jams-its-market.md)). It now does so only once the order has settled that much. Its book then drops it unasked.
