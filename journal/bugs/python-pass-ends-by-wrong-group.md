# Another group's wrong clocks ended Python's pass

## Found

By an independent test of the Python client, with the script `python-pass-ends-by-wrong-group`.

## How it showed

Of two groups, EUR's clocks were 30 minutes behind. Every call about a BTC account failed as `bad_pass`.

## Cause

A pass was dated by the lower median of the groups heard. Of two, that is whichever is behind.

## Fix

With an even number of groups, this machine's date is one more vote. It can only pick a time between two groups' times. Dating a pass anew after `bad_pass` was rejected, since a broker could then ask for a longer one.

## Cost

If one of only two groups and this machine are both wrong in the same direction, the pass is still wrong.

## Test

`test_one_wrong_group_of_two_does_not_date_a_pass` in `clients/python/tests/test_brokers.py`.
