# Orders wait for the lease outside the ledger

## The problem

A ledger that has been down for 13 minutes has no lease, and believes no stream until other groups answer. It opened fills for 2 s meanwhile. If the answers never came, those fills kept their locks (`bugs/lease-strands-a-fill`).

## Options

These are whole peers in simulated time. Two groups of five come back, and a buy is sent at once.

| Option | The others come back with the buy | They stay away for 15 s |
|---|---|---|
| Open fills for 2 s, as before | Fills | No answer for 15,412 ms |
| Refuse until the lease is there | Refused after 23 ms | Refused |
| Refuse, but members hold orders for up to 2 s first (chosen) | Fills after 150 ms | Refused within 3 s |

With the others 300 and 600 ms late, the buy fills after 562 and 1,063 ms.

A wait inside the ledger had seemed necessary, and too large. But an order that no member has ordered yet has no place to keep. And since the ledger refuses in any case, a member that holds too briefly or not at all can only cost a refusal.

Turning the orders away as `catching_up` would have needed no queue. A broker tries its three routes at once and then drops the order, so the taker would wait for its client's next copy. It was not tried.

## What it costs

Each input costs one comparison of times. Members cannot see into a seal, so a sealed cancel waits too. On real peers, 24 of 24 buys sent in the first 2 s after a long stop of all groups traded.
