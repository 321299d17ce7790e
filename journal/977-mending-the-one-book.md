# Mending the one book

These faults were found by its builders' notes, by the old path's tests, and by a tester on real peers. Most lay where an edit met another rule.

## Mended

| Fault | Cause | Now |
|---|---|---|
| An edited bid never expired, kept its escrow, and left the depth crossed (random seed 408) | Its row came after its expiry, behind the cursor of expiries | It is ended as it gets its row |
| An edit outlived the cancel-all behind it in its request | One that its book does not place has no row, and shares the stop's serial | The stop marks it |
| A bid that was closed in a cut ended a later ask | Its end waited for the delay again, and `Heard` did not | A sender's ends wait for no delay while the book is down for it |
| An edit lacked funds that were free | It was promised only half of the free balance | All of it. Another order that lacks those funds waits (S1). |
| An answer counted trades that it did not list | Others can take an order before it is answered | The answer is of when it came to rest |
| An edit hid the best offer at no risk | It held lots, though it would expire or be stopped first | Such an edit holds nothing, so a cancel can pass one with under 4.5 s to live |
| A key's sweep passed its owner's offer, and failed the audit | It reached tied offers behind that | It does not |
| An ioc or fok passed a sweep's lots at any price, after 2.25 s or in a crowd | The bound of 5% held only for sweeps | It holds for them too, and they end as `contended` |
| A take of an ask in another market was told `offer_gone` | A book knows only its own offers | The keeper looks in its escrow |
| 256 stops behind 2,048 edits made a snapshot of 19 MB | Each stop listed each edit | The order keeps when it was entered: 6 to 10 MB. Its steps are still 3% past their bound. |
| A sender reserved a sweep's picks in a halted market | Only the grant checked | The reservation does too |

## Left, each with an expected failure

| Fault | Why it is hard |
|---|---|
| An edit still hides an offer if a second account takes its old one | A hold is an option that costs nothing. Later orders would have to wait, which is what the one book ended. |
| A gtc passes a sweep's lots at any price, in a crowd of 1,024 waiters | It cannot rest across the book, and may have its answer already. Ending every such gtc would let a sweep in doubt close a side of the market. |
| A failing sweep of a third home costs a seller its trade | The keeper hears of the abort before the sender, which has granted. Waiting for the sender adds a round trip to each failing sweep. |
| An edit counts picks that then abort | It is sized once (D12). |
| An ask that comes during a cut ends an earlier post-only bid | The book ranks by arrival, and the bid arrives at the healing. |
| One trader's failing foks fill a commit | Only the keeper sees the cost, and the audit could not check a refusal for it. |
| Each stop is kept for a keeper that is away | Dropping one needs an end for each offer, and a rule in the audit. |
| A take of a bid in another market is told `offer_gone` | Only the sender knows, and hears nothing of a take that picks nothing. |
