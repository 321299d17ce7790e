# Cancelling by client id

## The problem

After a timeout a trader held only the id of its last try, while the order had the first try's. [Four fixes](bugs/cancel-of-a-retrys-id.md) had the ledger and both clients remember retries. None could help another program whose retry never arrived, since the ledger had never seen that id.
CCXT did cancel by name, in up to six trips: reads, two orders that only asked who held the id, and the cancel. After an edit it [lost the order](bugs/ccxt-edit-drops-the-name.md).

## Choice

The ledger already knew which order holds each client id. So `CancelNamed` and `ReduceNamed` look that up, and go on as if they had given the order's id. With no holder they are refused, and that bars tries in flight as any refusal under the id does. It takes one trip, to each group that may hold the order.

This replaced both clients' searches for a first try, except against a group of format 6. At first it also deleted the ledger's table of retries, and the answer that says "sign again for that id". That [broke a released promise](bugs/cancel-of-a-retrys-id.md#deleted-and-put-back), so both are back.

| Question | Answer |
|---|---|
| Can a client verify that the closed order had that id? | No. It has the group's word, as it has for the order's fills. The audit checks it. |
| One id may be used in two assets. | The action can give a market. |
| Programs cancel by the id in a timeout, as the manual told them to. | The client that sent it goes on by the client id after a miss. It gives the price too, or a different order under a reused id would be closed. |
| Should a reduction wait for an order that has yet to arrive, as one by id does? | No. There is no admit-by time to end that wait, so it bars the order. |

## A name that follows edits

| Option | Why not |
|---|---|
| The client follows the chain of ids that its edits make up | A trip for each edit so far, and the chain lapses after a day. |
| The replacement takes over the first order's entry | A retry of the first order would get the replacement's answer. |
| Every replacement inherits | A program that gives each order its own id would have two names for one. |
| **A replacement says that it inherits, and is filed apart** | Chosen |

Only the latest order under an id can pass it on. At first two rival edits could both inherit. The earlier one wins the old order, so a cancel would have gone to the loser.

The FIX gateway gains nothing by this. Its journal has each order's ledger ids before they are sent, and it never signs a retry anew.
