# `fetch_my_trades` failed for good once the quote asset was pruned

## Found

By an independent test of the Python client, with the script `python-my-trades-hang-when-quote-pruned`.

## How it showed

The base asset's history still had an old purchase, and the quote's did not. Each call spun for its whole timeout, and gave none of the newer trades.

## Cause

A purchase's fee is in the quote's history. The search took pruned history for a leg that had yet to settle, and began again.

## Fix

A read waits for a leg that is under way, or names its fill (S2). So a walk that began after the trade was seen, reaches pruned history and names no such fill shows that the leg is gone. The trade is then listed with no fee.

## Cost

Such a purchase has `fee=None`. `watch_my_trades` with `after` takes one more read at its start.

## Test

`test_a_purchase_is_listed_though_its_quote_is_pruned` in `clients/python/tests/test_lists.py`.
