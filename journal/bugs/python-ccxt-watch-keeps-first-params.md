# CCXT's `watch_my_trades` kept its first call's start

## Found

By an independent test of the Python client, with the script `python-ccxt-watch-keeps-first-params`.

## How it showed

After one call with a wrong cursor, calls with the right one raised the same `BadRequest`.

## Cause

A feed kept the first call's arguments for good.

## Fix

A new `after` starts the feed over, unless it is the last trade given. So does a new `since` while nothing has been given, and any call after the start was refused. A call that repeats its arguments goes on as before.

## Cost

None.

## Test

`test_a_watch_of_my_trades_takes_a_later_calls_start` in `clients/python/tests/test_lists.py`.
