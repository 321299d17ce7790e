# A ticker lost its last price after 1,000 changes of the asks

## Found

By an independent test of the Python client, with the script `python-ccxt-ticker-loses-last`.

## How it showed

After two minutes of requoting, `last` was `None`, as in a market that has never traded.

## Cause

The search stopped after 1,000 changes, to bound its time, and then answered "none".

## Fix

The search goes on through all that is kept. `LastTrade` remembers what it has searched, so each change is fetched once for each client. A search that outlasts `timeout` raises `Unavailable` and keeps its progress.

## Cost

A client's first ticker in a market that has long been quoted without a trade takes a page for each 256 changes. No signed record names the last trade, which is what would shorten that. A ticker takes one more read if the asks have changed.

## Test

`test_the_last_trade_is_found_behind_any_number_of_quotes_and_only_once` in `clients/python/tests/test_lists.py`.
