# An old order, by its own records

## Problem

`fetch_order` of an order that was 26 minutes old [took 14.5 s](bugs/old-order-outlasts-its-timeout.md). It walked the account's chain back to the order's receipt, since only that chain proves that nothing is left out.

## Choice

Members also keep an index of the records that name an order. A broker can leave out of that what it likes. But the group has certified the totals: an open order's size and fills in a read, and an ended one's in its close or its answer. An order that filled whole is its own total. So the client takes the index, and believes it only if the sizes add up. Otherwise it walks as before, so a liar costs only time.

Four reads (a filled, a cancelled and an open offer, and an ioc), counted at a proxy:

| The account's commits since | Fetches before | Commits before | Fetches now | Commits now |
|---|---|---|---|---|
| 64 | 8 | 320 | 20 | 283 |
| 256 | 20 | 1,088 | 20 | 283 |

Each read now also asks once for the open order. Of the 283 commits, 256 are the four first pages of the walk. We kept that page, since it answers for any recent order in one fetch, and needs no guess from a clock at what is old.

A deadline for the whole walk would only have turned a slow answer into none.

## What is left

No total shows that an id placed nothing, so that still takes the walk. So does `watch_orders`, when it meets an old order and needs it as it was at some height.
