# A size that can be written back

## Problem

The ledger takes a replacement's size as a total, and gives the new order what is left. Python, CCXT and `orders` showed the new order's
own size. A bot that sold 1, had 0.1 filled, and repriced with the `amount` that it had fetched, offered 0.9, 0.8, 0.7 and 0.6.

## Options

An edited order has a new id, so its reader wants it to be a new order, and its writer wants it to be the old one. Each option fails somebody.

| The second order shows | An edit's size means | Who is wrong |
|---|---|---|
| Amount 0.9, filled 0 | What this order has, with its own fills | A bot that passes the same total each time, as the manual told it to. It offers the filled 0.1 again, and sells more than it meant to. |
| Amount 1, filled 0, remaining 0.9 | The total | Whoever takes `amount - filled` for what rests, or tops up with `filled + wanted`. |
| Amount 0.9, filled 0 | The total, unless it equals the amount shown | Everyone: 0.9 would give 0.9, and 0.95 would give 0.85. |
| Amount 1, filled 0.1 (chosen) | The total | Whoever sums `filled` over orders, and does not take off `counted`. |

The last costs a wrong sum, and the first costs a trade that cannot be undone. The last is also what FIX does with OrderQty and CumQty.

## What it took

The total is in the signed request, and a page of history carries only the requests of its own commits. An order that waited, for funds or for
a market's delay, has its request in an earlier one. That is why an edit in a delayed market had lost its client id, and it would now have lost its size.
So a missing request is fetched by the order's id, which also keeps a broker from changing an order by leaving it out.

A taker's receipt has no size. The client used to fetch the whole commit to find the Open. It now inverts the escrow, which is strictly increasing in the size.

A cancel's answer has lots and no market, and CCXT scaled them by the caller's symbol. Reading the order first would double a cancel's wait, and reading it
alongside races with the cancel. The class remembers the open orders that it has shown, and reads first only for one that it has not seen.

## Not done

An order with a `counted` has no `cost` or `average` in CCXT, since the earlier orders' trades are not among its own.
