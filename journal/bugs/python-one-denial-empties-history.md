# One broker's denial emptied a history in Python

## Found

By an independent test of the Python client, with the script `python-one-denial-empties-history`.

## How it showed

One of four brokers said `not_found` once while the others were silent. `fetch_my_trades` gave none of six trades, and no error.

## Cause

At its deadline a call raised `NotKept` if any broker had denied it, and a walk for the latest rows takes that for the end of history. In the same loop, any two brokers' `private` ended a call, though two liars of different groups are within the promises.

## Fix

`Faults` holds the rule. History has ended at once if every broker denies it twice, and at the deadline if most have, and at least three or all. `Private` needs two brokers, and comes only once every broker has been tried.

Asking for every broker's denial was rejected: one dead broker on the list would then fail every walk that reaches pruned history.

## Cost

With one of two brokers down, a walk that reaches pruned history raises `Unavailable`; see `clients-one-dead-broker-bars-pruned-reads`. A silent broker delays `Private` until `timeout`.

## Test

`test_history_has_ended_only_if_most_brokers_say_so` and `test_two_liars_do_not_make_an_account_private` in `clients/python/tests/test_brokers.py`.
