# FIX requests in turn

## The problem

Each FIX request was signed alone and sent by a task of its own, so any could overtake another. After order, mass cancel, order in one write,
the last order was cancelled in up to 19 of 30 rounds. The same race decided time priority at one price, and whether a cancel had freed the funds for the next order.

## Options

| Option | Why not |
|---|---|
| Send from one task | A retry through another broker, or two members' blocks, still reorder two requests. |
| Have the ledger order a session's requests by their stamps | A lost request would stall the rest in the ledger, and every client would pay for the table. |
| One request at a time for the whole session | A maker who alternates bids and offers gets one order a round trip, and a group that is out stops all the others. |
| One request at a time for each group, with all that waits for it | Chosen. |

These were judged by argument, and only the last was built.

A request's actions run in order, so 256 steps share one signature, and the next request goes once the group is known to have admitted this one. The sign is a receipt in history, an answer,
or a certified fate. The fate is needed because a cancel is answered only when its order's fills end, which a partition can put off for good.

Admitted is not run, and the first version took one for the other in three ways. An order that waits for funds has the fate Pending, so after half a second the next order passed it.
A cancel behind it in the request does not keep its turn, so that cancel's answer opened the way at once. And in a market with a delay, an order's receipt said nothing of a cancel behind it.
Now an order waits for the receipt or refusal of every earlier one, which the session's state already shows. Cancels wait only for admission, so a waiting order can still be cancelled.

Groups share no order. An order waits for another group only where that could show: it crosses an earlier order of the session, it is post-only and crosses one that is being
cancelled, or the free balance does not cover it and an earlier order could bring that asset in. Without the balance in the last rule, every sell would wait for every buy.

The queue is in the journal, and a step is signed only in its turn. That also gave cancels a way through an outage: one that was not admitted in time goes back to the head of the queue
and is signed again. Before, it was rejected with the order still live. An order is never signed again, and is rejected after 15 s in the queue.

## A replacement that meets a fill

The ledger takes a replacement at once, while size that the old order has reserved follows its fill. So the new receipt can come before the old order's last trade, and 2% of fills in random flow were reported
under the wrong price. Reporting that fill on the old terms after Replaced would be true, but an order system would find a ClOrdID that it had just retired. The gateway holds Replaced, and
whatever the new order does, until the old one has closed. Only then does it know whether the reserved size filled. If not, it restates OrderQty, and adds that size to the next replacement, since the ledger goes on counting it.

## Counted

| 5,000 orders in one write | Before | Now |
|---|---|---|
| Syncs of the journal | 22 | 28 |
| Bytes of journal | 2.8 MB | 2.4 MB |

Nothing was timed, as the machine was shared. An order can now wait up to a round trip for the request before it, and an asset takes at most 256 steps in each.
A lone order waits for nothing, and a burst takes one signature for 256 orders where it took 256. But a steady stream is slower by part of a round trip, and no gateway can avoid that:
whatever is sent before the last order's receipt may pass it in the ledger. The cure would be a request that names the one before it, which the ledger would hold until that has run or lapsed.

Three runs of 6,000 random orders, replacements, cancels and mass cancels went through two sessions. Two of them had six kills of the gateway and four outages of a group. No report had a price outside its terms, a wrong
CumQty or LeavesQty, or came after its order's end, and the fills gave both balances to the atom. Six replacements were restated, two of them in the run with no faults.

## The journal's tail

A flipped bit in a length looked like a torn last write. A checksum on each length would mend that case, but not a flip in the last frame or a file that is cut short. The file now starts with a mark of how much has been synced,
written after each sync and made durable by the next. Anything wrong before the mark stops the gateway.
A power cut can leave the mark one batch behind. A second sync would cover that batch, and double the syncs that each order waits for. Instead, what is past the mark must look like a tear:
cut short, or with zeros at its end or for a whole sector. A batch ends in 0xff, and one whose hash fits under another length is damaged, so no flipped bit passes.
A disk that loses a synced sector in a power cut still does, but it could lose a second sync too. A file system that shows stale bytes after a crash now stops the gateway.
