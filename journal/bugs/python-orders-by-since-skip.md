# Paging orders by time skipped those of the slower clock

## Found

By an independent test of the Python client, with the script `python-orders-by-since-skip`.

## How it showed

With one group's clocks 0.3 s ahead, polling `fetch_orders` from the last time plus one gave 10 of 20 orders.

## Cause

A page ran to the later of the two groups' times. The other group then placed orders under earlier ones.

## Fix

A page ends before the earlier time. That alone would leave out an order that has just been answered, so the call waits for the slower group to pass every order from before the call, and reads again. If that would outlast `timeout`, it raises `Unavailable`.

## Cost

A page by `since` that has an order newer than the slower clock waits out the difference, and walks twice.

## Test

`test_a_page_of_orders_ends_at_a_time_that_both_groups_have_passed` in `clients/python/tests/test_lists.py`.
