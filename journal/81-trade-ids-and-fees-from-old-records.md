# Trade ids and fees from old records

Trades had no id and no fee, so three equal offers gave three equal rows, and with a fee of 0.2% the trades summed to +306 while the
balances moved by -54. New fields in the records would have left the release's history without either. Both turned out to follow from what
is already signed.

## The id

| Option | Fault |
|---|---|
| The fill and the trade's position in it | A wide sweep lists its trades twice: all when certified, and a pair's share when that settles. Positions differ. |
| The fill, the leg and a position in the leg | Stable, but the public feed has no legs. |
| The fill, the market and a position in that market | None found. A pair's share holds all of a market's trades, and a delta never splits a fill. |

## The fee

`FeePaid` has one sum for an order and a fill, and the rate is in a request that an account's history does not count. Sharing the sum in
proportion can be an atom off, since each trade's fee is rounded down. But each trade's fee never falls as the rate rises, so any two rates
with the same sum give the same fee for every trade. Sixteen steps of bisection find one.

A trade shows in both of its assets' histories, and its fee only in the one that paid. So `trades` lists each from the paying side alone.

## Resuming

A time cannot be a cursor: one commit can hold hundreds of trades, and another group may later settle a trade at an earlier time by its own clock.
The cursor is a sequence number and a position for each asset. History is chained backward only, so each page walks back from the
present, and paging forward through a long history is quadratic. That is not fixed; larger pages are the remedy.

## The ioc's row in a statement

An ioc's receipt has no limit. A new record for every taker would have cost the busiest path. Instead a member that serves an account's commit adds the
owner's `Admitted` records, which also gives the signing key and client id, and works on old history. The chain does not count those, so a
member can leave them out; the cells are then empty, never false. Grants, revocations and cancels that found nothing were in no
account's history at all, so they did get a new record.

The row that closes an ioc first carried the filled size beside the limit price, and read like a trade at that price. It now has no price.

## A deposit that is safe to repeat

The ledger holds a client id for a minute, and an issuer's job may restart an hour later. An action id's tag depends on the client id and
not on the time, so the client looks for an earlier transfer with that tag, in the shorter of the two accounts' histories, for seven days
back. The ledger's minute covers tries that are still in flight. It costs the ledger no memory. The index (83) would be quicker, but cannot show absence.
