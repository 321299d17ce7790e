# CCXT's watches gave what a dead stream had left

## Found

By an independent test of the Python client, with the script `python-ccxt-watch-gives-dead-state`.

## How it showed

Twenty seconds after a broker's restart, `watch_order_book` and `watch_balance` gave states that reads had already shown to be old.

## Cause

A feed gives its unread items before its error. That is right for trades, and wrong for a state.

## Fix

A feed of states drops the unread one when its stream fails, so the call raises and the next starts afresh.

## Cost

None.

## Test

`test_a_state_does_not_outlive_its_stream` in `clients/python/tests/test_lists.py`.
