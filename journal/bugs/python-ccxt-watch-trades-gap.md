# CCXT's `watch_trades` skipped trades after an early error

## Found

By an independent test of the Python client, with the script `python-ccxt-watch-trades-gap`.

## How it showed

A watch on a quiet market lost its broker, and five trades happened. It went on with none of them.

## Cause

It resumed from the last trade that it had given, and with none started from now.

## Fix

It keeps the moment of its first call, which `Reader.watch_trades` now takes as `began`. The ticker's stream had the same gap between its read and its watch, and starts from a moment too.

## Cost

None.

## Test

`test_a_watch_of_trades_that_has_given_none_loses_none_to_an_error` in `clients/python/tests/test_lists.py`.
