# Four silent brokers barred every action in Python

## Found

By an independent test of the Python client, with the script `python-silent-brokers-bar-all-actions`.

## How it showed

One host with four brokers froze. Every cancel and order failed after 9 s, for good, beside twelve sound brokers.

## Cause

Patience doubled with each copy, so brokers started at 0, 1, 3, 7 and 15 s. A call that was given up demoted none of them, so the next began with the same four.

## Fix

The next broker starts after each `patience`, with up to 16 under way. However a call ends, the brokers that were still silent go last, also in the ranking that a walk's own was copied from. Such a copy now follows a change of the list too.

Keeping four at once and dropping the oldest was rejected: no attempt would then live the 7 s that a broker needs to name a partition.

## Cost

A group that is slow gets a copy of a call each second, from another broker: 9 in 9 s, where it got 4.

## Test

`test_each_silent_broker_costs_the_same_time` and `test_a_call_that_is_given_up_leaves_its_silent_broker_last` in `clients/python/tests/test_brokers.py`.
