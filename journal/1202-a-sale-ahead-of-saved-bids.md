# A sale that runs ahead of saved bids

## The problem

Seed 3, in which all peers are killed, failed once in about 30 runs: "best offer first: … came up short, and left …". The checker with [1201](1201-the-checkers-rare-failures.md)'s corrections said the same of that record.

| Time (s) | Commit | What happened |
|---|---|---|
| 85.8 | 2-185 | All peers are killed. The keeper, group 2, makes no commit until 91.1. |
| 88.6 | 3-175 | The sender is back, and answers a bid for 3 at 999 as saved (D18, D19). |
| 90.7 | | An ioc to sell 10 at 999 is sent. |
| 91.137 | 2-188 | It runs. The book is up, and the bid has not come. It picks nothing, so it asks the sender, by a fill with no picks (D5). |
| 91.148 | 2-189 | The saved bids come, and put the book down (D17). |
| 91.175 | 3-247 | The sender refuses the fill. |
| 91.188 | 2-192 | The ioc is answered: nothing filled, `group_unreachable`. |

## The model was wrong

That is what D5 and [1012](1012-hidden-lots-and-crosses.md#an-ask-that-finds-nothing) lay down. The seller was not told that nothing was offered. But the check never read an answer's reason, and took a bid to be in the book from its receipt on.

## The correction, for a second reader

An ioc may leave a bid only if all of these hold:

- It is a sale, and its answer is nothing filled, `group_unreachable`. "Groups are in reach" still fails that answer where there was no fault.
- The keeper's commits show that it ran and picked nothing.
- They show that the bid first ran after it.

Excusing every `group_unreachable` would have been shorter, but would hide a keeper that passes a bid which it has.

`a_sale_may_miss_a_saved_bid_only_if_*` forges three records. The one above passes, and failed before. With the bids in the book, or with no reason in the answer, it is caught.

## Not examined

A sale that finds *some* lots at such a moment does not come under D5's question. If its fill settles, it may have passed a better saved bid, or be short with no reason. This record does not show that, and no test was written for it. The checker would still fail such a run.
