# Barring every order that is turned away

## Problem

A broker's `overloaded` is only its word, so a signed order could still run for 15 s. The Rust client ended that doubt for takers with a cancel, which bars an order that it overtakes (O5).
Resting orders, Python and FIX waited the 15 s. A FIX session's later orders in that group waited too.

The obstacle was an order that has come to rest after all. The cancel then closes it, though its answer says that it rests.

## Options

| Option | Result |
|---|---|
| Send the cancel, and hold the order's answer until the cancel has one | Kept. It needs no change to the ledger. |
| A new action that bars and never cancels | Not built. It would spare an order that had slipped through, but needs a rule in the ledger, the auditor and every client. |
| A refused try under the same client id (O9) | Not built. Every order would need a client id, and the room that it takes. |
| A shorter admit-by time | Not built. Orders would then be lost to every failover. |

An order that slips through is shown as ended, with the reason `overloaded` and what it had filled. Over FIX it gets an unsolicited cancel. If it was a replacement, the maker then has neither offer, and is told so.

## Cost

One cancel for each order that is turned away, in place of a read of its fate. Nothing changes below capacity.
With mock brokers and 10 ms commits, a gtc order's refusal is certain within 0.2 s, where it took over 15 s. A real broker first holds the order for up to 1.8 s. That sum was not timed in a real overload.

It was suspected of slowing cancels in the simulated surge at 3,000 a second. Their p99 is 2,650 ms there whether resting orders are barred or not, and 1,508 and 1,362 ms at 2,980 and 3,020.
The simulator fixes its orders' ids, so they had to be barred by force. At 3,000 that took the longest refusal from 4.2 to 5.8 s, and the longest wait 2 s after the surge from 899 to 580 ms. At the other rates it changed nothing.

## What is left

- A resting order whose bytes may have been sent before is not cancelled, since its owner may already count on it. That is a saved request, or one from a FIX journal after a restart.
- Nor is one with a client id, which can safely be repeated at once. At first it was, and a reader found that the repeat of one that had slipped through said "open". Showing every repeat as its order is now would mend that, but would break the promise of the first answer (O9).
- The HTTP API holds no keys, so its callers send the cancel themselves. The page does not.
- Python bars only a request that holds nothing but orders. It sends any other again.

An order that can rest is now [only barred, and never cancelled](bugs/overload-cancels-an-order-that-rests.md), and [so is one with a client id](1420-a-bar-that-asks.md).
