# A cancel by client ids cancelled nothing if one order had filled

## Found

By an independent test of the Python client, with the script `python-ccxt-cancel-by-names-cancels-none`.

## How it showed

One of five quotes had just filled. CCXT's `cancel_orders` raised `OrderNotFound`, and the other four went on trading.

## Cause

Every name was looked up before any cancel was sent, and the first miss raised. A look-up also needed every group's answer, so a group that was down barred a cancel in another.

## Fix

Each name is looked up and cancelled by itself, beside the batch of ids, and the least certain failure is raised at the end. A look-up that has found its order waits only 2 s for a namesake in another group.

## Cost

One request for each name, in place of one for all. The look-ups now run 32 at a time.

## Test

`test_a_name_that_is_not_found_stops_no_other_cancel` and `test_an_order_is_found_by_name_while_the_other_group_is_down` in `clients/python/tests/test_lists.py`.
