# Who sends again, and a refusal that is certain

## Problem

Six mechanisms sent a request again: two clients, and the broker's timeout, hedge, reroute and retry on refusal. An order that was refused after signing had its fate only after 15 s.

## Choice

A broker sends again when a route fails: it falls silent, closes or refuses. A client sends again when a broker fails. The window bounds a broker's copies, so they need no budget.

The broker's hedge sent first copies by two routes while a detour was new. It is gone, but for a seal that has been lost once. These are takers' p99 and longest wait in ms, in the drill with a faulty member in every group and hops of 40 ms.

| | With the hedge | Without |
|---|---|---|
| Paused | 1,173; 1,462 | 1,208; 1,477 |
| Cut off | 1,156; 1,461 | 1,161; 1,754 |
| Censoring | 1,216; 1,394 | 1,221; 1,601 |

Two further cuts were only reasoned about. Without the broker's timeout, all that a censor drops would wait for clients' budgets of ten copies a second. Without its retry, one member's word would refuse an order.

## A certain refusal

| Way | Verdict |
|---|---|
| The client cancels a taker that is turned away. A cancel that comes first bars it (O5). | Kept. It needs no new record. |
| The same for an order that can rest | It may have run. Its answer would then say that it rests, after the library had cancelled it. |
| An admit-by time 2 s ahead | The id fixes it before the crowd is known, and a failover would expire orders. |

A sealed cancel used to go plain on two brokers' word of overload. Sealed cancels have their own window, so only `disk_full` does that now.
