# One trade has different times in different clients

## Found

Known as KB10 since entries 175 and 176.

## How it showed

Python gives a trade the time at which its base asset settled. The command line gives the time at which the paying asset did, and HTTP that of the record which it shows. Summing `filled` over an edited order and its replacement counts the earlier fills twice.

## Cause

A fill settles in two groups, each in a commit of its own, and no record of one has the other's time. A replacement's `filled` includes what it counted of the old order.

## Fix

The grant dates each trade, and the time is in the terms, the prints and the tape. Lists by time end at a watermark ([entry 236](../236-a-time-in-the-terms.md)). Trades from before format 5 keep their several times.

## Test

`market` `times.rs`; `a_trade_has_one_time_for_both_parties` in `verify`; `pages_by_time_skip_no_trade_that_settles_out_of_turn` in `client`; Python's `test_paging.py`.

## Tried in format 4

`Client::trades` was made to give Python's time, by walking the base asset's history for a page's purchases. It was run on ten trades of a `dev` network, and taken out again:

| | As it is | With the walk |
|---|---|---|
| Trades that have one time for buyer and seller | 0 | 10 |
| Purchases that `--since` finds by their own time | 10 | 0 |
| `--asset EUR` while BTC's group is paused | All 10, in 0.1 s | An error after 10 s |

`--since` could select by the base's history too, but then it cannot be answered while that group is down or has pruned. A sound asset's trades must stay readable, so a purchase would at times have no time, as in Python.

No time that both parties' records hold will do. A fill's id is a group and a count. Its terms have only the orders' ids, whose times the traders choose, and a match may come days after both. `held_ms` leads back to each group's own lock.
`proof` names heights, not times, and a public print has neither.

A new field could carry the time at which the fill opened or its home settled. But fills settle in the other group in another order, by seconds if one goes to the panel, so a program that polls by `since` would skip trades (entry 176).
The base's time does rise, but a buyer's home settles before it exists. A new field would also change records that the last release's clients decode.

The public feed would need a fetch for each commit before it could send a trade. The other three ways to show an edited order (entry 175) each make some program sell more than it meant to, where this one gives only a wrong sum.
