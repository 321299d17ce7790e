# One trade has different times in different clients

## Found

Known as KB10 since entries 175 and 176.

## How it showed

Python gives a trade the time at which its base asset settled. The command line gives the time at which the paying asset did, and HTTP that of the record which it shows. Summing `filled` over an edited order and its replacement counts the earlier fills twice.

## Cause

A fill settles in two groups, each in a commit of its own, and no record of one has the other's time. A replacement's `filled` includes what it counted of the old order.

## Fix

None. It is still open. The manual now says which time `trades` gives, and to match trades by id.

## Test

`a_trade_has_one_time_for_both_parties` in `crates/verify/tests/belonging/known.rs`, which is expected to fail.

## Tried, and left

To give Python's time, `trades` would walk the base asset's history for every purchase. A list of trades in a sound asset would then fail while the other group is down or has pruned, and could not page by its own times.

No time that both parties' records hold will do. A fill's id is a group and a count. Its terms have only the orders' ids, whose times the traders choose, and a match may come days after both. `held_ms` leads back to each group's own lock.
`proof` names heights, not times, and a public print has neither.

A new field could carry the time at which the fill opened or its home settled. But fills settle in the other group in another order, by seconds if one goes to the panel, so a program that polls by `since` would skip trades (entry 176).
The base's time does rise, but a buyer's home settles before it exists. A new field would also change records that the last release's clients decode.

The public feed would need a fetch for each commit before it could send a trade. The other three ways to show an edited order (entry 175) each make some program sell more than it meant to, where this one gives only a wrong sum.
