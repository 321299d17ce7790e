# The ledger lowers a last sale's fee

[No client may lower a fee unasked](1630-no-client-lowers-a-fee-unasked.md), since a repeat would then differ from its first try. That left [the last step of a holding](bugs/fee-bars-the-last-sale.md) stuck everywhere but on the page. The ledger was the right place, and had been put off for two reasons.

| Fear | What we found |
|---|---|
| An order that waits for funds needs a rule for when to stop waiting | It needs none. A sale asks for the least funds with which it can be placed, and waits for those as any order does. Once it has them, it pays what it can. |
| The signed order no longer says what it pays | It says the most. The receipt's escrow gives the rate, since the ledger takes the highest one that the escrow covers. No record changed. That was a mistake: an answer does not carry its receipt, and [told the signed fee](bugs/last-sale-is-told-a-fee-it-never-paid.md). |

| Option | Verdict |
|---|---|
| Keep the signed rate, and pay each trade's fee from a short escrow until that runs out | Seven places work out an escrow from a rate, and all would change. |
| Lower the rate, and show that in reads of the order | An edit keeps its order's fee. Its first try would sign the lower rate, which it read, and its repeat the signed one, from history. That is the old bug again. |
| **Lower the rate, and go on showing the signed one** | Kept. It costs four bytes beside an order's fee, and a row. |

These were judged by reading.

An edit must be lowered too, or the last sale could not be moved. What it needs is convex in the lots, so the promise that it gets on arrival still covers every count of picks. The property test in `sharing.rs` now has sales.

An order with a bond is not lowered, because an audit could not tell a lower fee from a smaller bond. Such an order must leave the bond over anyway.

A sale of exactly the free balance does not wait for funds that are on their way, though they would have paid its whole fee. The firm loses at most about a step of size by that.
