# Python's lists hid a fill that was in doubt

## Found

By an independent test of the Python client, with the script `python-history-hides-in-doubt`.

## How it showed

A purchase was answered, and the base asset's group was cut off before it heard so. `fetch_my_trades` gave an empty list and `fetch_orders` an unfilled order, with no sign. A watched book dropped its `in_doubt` at the first update.

## Cause

A walk takes its head from a read, and dropped the fills that a provisional one names.

## Fix

A head keeps them. Lists of trades, orders and candles are a `Listed`, whose `in_doubt` holds even with no rows; CCXT's are too. Open orders, the last trade, a history's newest balance and a proof name them. Where there is no result to carry them, the call raises `Unavailable`.

A watched book takes them from each check of the head, and drops one only once its copy has reached a head without it. Raising from every list was rejected, since a stranger's fill would then hide all of a market's trades.

The balances in an account's stream are each as of one commit, and name no fills.

## Cost

One more read when a walk's first page is pruned. A watched book is given again when only its `in_doubt` changes.

## Test

`test_lists_and_watched_books_name_the_fills_in_doubt` and `test_a_proof_about_an_open_order_names_the_fills_in_doubt` in `clients/python/tests/test_lists.py`.
