# `watch_orders` dropped the ends of orders older than the watch

## Found

By an independent test of the Python client, with the script `python-watch-orders-misses-cancels`.

## How it showed

Ten quotes rested before the watch began, and a cancel-all closed them. The watch told of one.

## Cause

The walk back for the first order's receipt passed the others' receipts. They were already marked as ended, so it forgot them before their turn.

## Fix

The walk forgets no order that the commit in hand has touched.

The same test saw a sweep's leg told as `closed` twice, in 2 of 36 sweeps. Each commit that touched a sweep gave all its legs. An ended leg is now told once.

## Cost

None.

## Test

`test_a_watch_tells_of_every_older_order_that_one_commit_ends` and `test_a_watch_tells_once_of_a_leg_that_settles_before_the_others` in `clients/python/tests/test_lists.py`.
