# History beside older brokers

## The problem

The gate on new requests asked who must decode one on its way in: its broker and its group. It forgot the way out. [One marked quote](bugs/new-request-blinds-old-brokers.md) kept every broker of format 6 from serving its account, and a staggered upgrade has those for days.

## What may be signed

| Option | Verdict |
|---|---|
| Sign anything, and have readers go to upgraded brokers | Python and bare HTTP callers have only the brokers that they list. A default, the switch for all assets, would blind those. |
| Sign nothing new until every group has upgraded | A cancel by client id is how an order is taken back after a timeout, and a cancel is refused last. This would refuse it for as long as any group lags. |
| Have the ledger record a request without its marks | The trader's signature covers them. |
| **Leave off what is optional until every group has upgraded, and let the rest run** | Chosen. An action keeps its id without its marks, and works as it did in format 6. |

A group whose locks no broker offers does not count as behind. Otherwise one group that is down would take the marks from a network that never ran format 6.
The price is that one group which stays on format 6 keeps them off for everyone.

## What a reader believes

An older broker also offers an upgraded group's older locks, so a Rust client cannot tell from it whether that group has upgraded. It therefore asks a member whenever such a broker fails a fetch, which is harmless if the group is behind too.

Python sees no signed locks, and so knows no group's format. It goes by the broker's: a new one names its format in `not_found`. Doubting every older broker's denial was weighed, but a stream skips pruned history only on `NotKept`, and would stall on a network that has yet to upgrade.
So only the three calls that need a decoded request are doubted. On such a network, a proof of a pruned order is `HistoryAway`.
