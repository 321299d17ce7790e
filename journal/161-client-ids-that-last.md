# Client ids that last

## Problem

The ledger kept an id for a minute, so an ioc that was retried after 70 s bought twice. For transfers the clients searched seven days of history instead. With a retention
set, the search found nothing and paid again. It also needed the action's number to follow from the id, so two transfers under one id, signed within 128 ms, had one action id, and the
second was told `conflict`.

## Decision

The ledger alone remembers: an order's id for a day, a transfer's for good. The search is deleted, and numbers are random again.

An id takes about 90 bytes. A day of the peak load under ids would be 3.5 billion of them, so they must be paid for. They use the bond that offers and accounts use
([99](99-bonds-for-room.md)), past 8 million for orders and 4 million for transfers.

| Idea | Why not |
|---|---|
| Keep only ids of orders that traded | A cancelled quote would come back on a retry. |
| When room is short, keep ids for a minute and say nothing | It is the old fault, under load. |
| Take the bond when the order ends | Its owner can have moved the balance on by then. |
| Little free room for accounts under one bond, as with settings | An ordinary day's ids would then shut out every small account. |

So an order posts its bond on admission, and gets it back at once if it is refused.

A market maker that names 1,000 orders a second would need 86 million bonds, which is 43% of the asset. It can state each order's first try instead (`FirstTried`). The ledger may
then keep the id for only a minute, because it can refuse a retry that it might have forgotten. No library adds that date by itself: one that did would forget it in a crash, which is
the very case that ids are for.

## Left

Ids that had lapsed before the upgrade are not known to the ledger, and a retry paid twice. So the libraries date a transfer seven days back. A ledger refuses that only within a week
of its upgrade, and only then is the old search run. It costs nothing otherwise, and the date is a bound that a crash cannot lose. A transfer's bond comes back after 30 days and its id stays, so that bound is a rate, as for accounts.
