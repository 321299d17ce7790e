# One symbol for two markets

## Problem

A FIX request names a symbol, and the gateway ordered a session's requests by market id. Around a relisting, and after every later start, one symbol stands for two ids.
So [orders outlived a mass cancel](bugs/fix-orders-outlive-a-mass-cancel.md), [changed places](bugs/fix-orders-swap-in-a-successor.md), or were [rejected](bugs/fix-order-misses-successor.md).
The first fix for successors had guessed that signing a refused step again was enough, since it kept its number. But a number orders only the steps that are seen to conflict.

## Options

| Option | Result |
|---|---|
| Look the symbol up before each request | Not built. It adds a round trip to every order, holds up cancels in an outage, and a relisting can still come between the two. |
| Move all queued orders at once when the successor is learnt | Not built. Signed orders cannot move, so two ids remain. After a start the journal is also ahead of what the gateway knows. |
| Key the turns by the market's name | Not built. Prices in two markets' ticks do not compare, and each look at a backlog of up to 50,000 steps would build as many names. |
| Key the turns by base and quote, with prices in atoms | Kept. The swap went from every round to 0 of 10. |
| Let a mass cancel cover each market with its symbol, and settle what it overtakes as it is signed | Kept. Of 2,000 queued offers none rests, where most did. |

## Choice

Waiting and ending need different keys. Too wide a key for waiting costs only time, so that one is the pair of assets. Ending an order must be exact, so that goes by the request's own symbol.

Whether a refused order may be signed again is now in the journal. Before, a restart forgot it, and the safe answer was to reject the order. Nothing here was timed.
