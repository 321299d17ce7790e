# Taking an order back by its name

## Problem

After a timeout a CCXT program has only its client id. Its cancel by that id [barred nothing](bugs/ccxt-order-placed-after-its-cancel.md).
A table of 13 ways of taking back against 7 states of an order showed more. Every way by name missed an order that was on its way, and so did an edit or reduction by id. A cancel by id, a cancel-all, the switch and a revocation missed none.

## Options

| Option | Result |
|---|---|
| Cancel this client's own tries by their ids | Kept, and done first. It needs no read, and load refuses it last. It misses the tries of an earlier run. |
| Have the group refuse an order for nothing under that name (O9) | Kept, if no open order has the name. It bars every try that was signed before. One that is signed afterwards cites the refusal, and runs. |
| Give every cancel by name its own sequence number | Not built. Only orders with one number share a request, so a bot that cancels by name would lose merging. |
| Take a number only when the name is not found, and withdraw the name from all earlier calls | Kept. An entry lasts as long as any earlier call does, so the table needs no limit. |
| Leave a withdrawn order out of its request | Not built. Outcomes go by position through merging, parts and retries, and the refusal would be made up. |
| Sign it, bar it by a cancel, and then send the request | Kept. The group certifies the refusal, and the request's other orders run. |
| Cancel whatever holds the name | Rejected. One group pays in several markets, so that may be an order in another market than the call named. The client waits for its fate, and reads it. |

An edit or reduction by id could also bar its order with a cancel. But that would close one that has just come to rest, which nobody asked for. So it waits for the fate.

## Cost

A name that an open order has costs what it did. Any other costs a signed request to each paying group and a read. A change by id of an order that was lost took 15.3 s in the table's tests, which is the order's time for admission.
