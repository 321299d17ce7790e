# Waiting for a holder

## The problem

With no fault, an order traded up to 5% worse past an offer that a waiting edit held and then did not take ([the bug](bugs/held-offer-is-passed-for-nothing.md)). Nobody can know in advance whether an edit will take what it holds. Its old offer may be bought during its fence, and a better offer may come.

## The rule

An order waits for an **earlier** holder whose lots would give it a better price or more lots. At the same price it passes an edit's holds, as before. The rest follows from keeping three older promises.

| Promise | What would have broken it | So |
|---|---|---|
| No jam | Waiting for later holders too, of which a busy market always has one | The order holds what it would get without the held lots, and waits only for earlier holders. So it waits for one fence or delay, unless the holder itself waits for a sweep or an entry. |
| A plain order runs at one moment | Its holds | No later order passes those, even at their price or to rest. And it lets go for any earlier order whose turn has come, and then holds anew. |
| The fence (D10) | An end waits only for an order that waits for no entry. So an accomplice's edit of one lot would have let any cancel pass any order. | This wait is a need of its own, `Holder`, and ends still wait for such an order. To keep that from making a ring, an order for which an end waits then waits only for holders that wait for no entry. |

No message or record is new. An order that lets go is a `Waits` move that holds nothing.

## What failed on the way

The instant judge was not changed. Races are fresh, from seed 9,000,000.

| Version | Unexplained races | The first one |
|---|---|---|
| Wait and hold, as for a sweep | 4 of about 11,000 | 9001162: a post-only ask rested across lots that a waiting gtc held, and so ranked ahead of that gtc's rest. |
| And nobody passes a plain order's holds | 2 of about 11,500 | 9009800: new bids came, a later order held them, and an earlier one passed those. |
| **And those give way to earlier orders** | None of 24,000 | |

In 100,000 more, from seed 10,000,000, [three have no explanation](bugs/edit-holds-behind-a-waiting-order.md). The races that need the exception for an edit fell from 1.1% to 0.6%.

- **A gtc with under 4.5 s to live waited, and held nothing,** since an older rule lets no such order hold. A tester on real peers had a later order take its offer. Such an order now does not wait.
- **The mark that an end waits for an order** was also set by a plain order's wait for a later holder, which needs none. The naive book found that in seed 647.

## What it costs

`examples/load` in `market` runs the ledgers alone on the standard load, with commits of 40 ms and trips of 50 to 90 ms. The times are made up, so one run is exact. They are a taker's p50 and p99, in ms.

| Load | Before | After |
|---|---|---|
| 12 assets, 10,000 actions a second | 265 / 348 | 267 / 362 |
| 60 assets, 40,000 | 267 / 344 | 270 / 411 |
| One market, 8,000, and ten times as many edits that cross | 268 / 352 | 273 / 447 |
| 12 assets, 10,000, and a delay of 300 ms | 266 / 349 | 270 / 538 |

No order was `contended` in any run. The p99 of cancels, quotes and edits moved by 2% at most. With no delay it is mostly sellers that wait, since only an ask's edit has a fence.
On real peers, with 16 makers whose edits cross and a delay of 1 s, takers' p90 went from 0.40 to 0.64 s to between 0.96 and 1.28 s, in one run each.

## Not built

| Option | Why not |
|---|---|
| The order holds nothing, and waits for later holders too | A member could read it and go first, and each new edit would prolong the wait. |
| The edit takes its held lots once another order wants to pass them | Those count against its size, so it takes part of its old offer back ahead of the fence. |
| **Pick at once, and have the keeper say Ready only when the holder has run** | The holder's fence is answered ahead of the sale's grant, in the same stream, so this would cost no time at all. But a keeper would have to abort a granted fill and run its order again, in the book, the audit and the checker. It is the way to win back the p99. |

## The checks, for a second reader

| Check | Change |
|---|---|
| The checker's "holds are kept" | Stricter: it fails an order that does without lots which an earlier edit surely holds. |
| Its "best offer first" | Stricter: an order that runs as it arrives is excused a held offer only at its own worst price. The forged record that this excused is now caught. |
| Its "waits have causes", and the audit | They allow the new wait, and the audit a plain order's letting go. The audit does not demand the wait, as it does not demand that for a sweep. |
| The naive book | It demands the wait and the holds, and allows neither without cause. |
| `endings::a_replacement_that_takes_holds_up_no_later_order_*` | Its second case was the bug: an ioc passed 100 for 99 at once. That now waits for the delay. The case at the same price is unchanged. |
| `rules::nobody_sells_*` in `book` | Its large ioc gets the same lot, but after the edit. |
