# A FIX change that leaves nothing on the book

**Problem.** A refusal must change nothing, yet [a replacement that had ended its order was rejected](bugs/fix-rejected-replacement-ends-its-order.md).

| Option | What comes of it |
|---|---|
| Reject it, and leave the order | The gateway once did. An offer of 10 that had filled 5 was lowered to 4, and traded the other 5. |
| Cancel the order, and reject the change | The last choice. A program that takes a 9 to mean "nothing changed" is wrong. |
| Reject it, and place the old order again | Not built. The order would lose its place, might be refused, and would trade at a price that its owner has left. |
| Report it as Replaced | Chosen. |

Replaced had been turned down because OrderQty might be below CumQty. Raising OrderQty to CumQty, with the status Filled, avoids that.
Its other drawback stands: after a fill in doubt, Replaced and then Canceled show terms that were never on offer. An ioc that fills nothing reads the same way.

The change holds its own close until the old order's last fill is known, in a field that journals already have. So their format stays.
Of the gateway's 119 unit tests, only the three that pinned the 9 failed with the new reports.

If another program's cancel comes just before the gateway's own, and the answer to the gateway's is read before that close, the change is Replaced though a 9 would have been right too. Either way the order is reported as ended, with all its fills.
