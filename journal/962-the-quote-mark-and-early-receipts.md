# The quote mark, and receipts before answers

## The problem

A bid is now answered when its keeper has ruled, in three commits. A market maker signs a *quote* mark to keep one commit. Anyone else who only wants to know that an order is saved needs its receipt.

## The mark is outside the id

An id covers all of an action's other options. The mark was first signed like those, which failed in two ways.

- `--quote` is a released flag, and a group of format 6 cannot decode the mark. A client often learns a group's format only after it has given out the id. If it then drops the mark, the id changes, and a retry with a fixed number could run twice.
- `replay` works out the ids of the offers that it cancels, and would have had to know which were marked.

So the id leaves the mark out. The signature still covers it, so no broker can add or drop it. Both forms are one action, and run at most once.

Only a gtc or post-only order is marked. Over HTTP it is a field of the order, since the trader must sign it, and the broker then leaves that order unsealed with no further parameter. FIX has a setting for each session. The web page is for people, and marks nothing.

## Receipts

| Way | Cost |
|---|---|
| Brokers send every receipt to whoever waits for the answer | One more extract and check of signatures for each bid, wanted or not |
| Read the order's fate | That read waits for the order's fills, so for the keeper |
| Follow the account | It starts with a read of the balance, which waits for fills too |
| **Search history for the order** | Chosen. It costs only those who ask. They poll, from 10 ms apart. |

None of the others was built. Python first polled by itself, but there a broker that says "not found" counts as failing, and is passed over. So the broker waits, by `wait_ms`.

Python also gives an order's time as that of its receipt. For a bid that is no quote, that now takes one more read for each commit.
