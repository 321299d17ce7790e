# `/v1/fills` gave one leg of a sweep as the whole fill

## Found

By an independent test of the clients, with the script `clients-sweep-shown-as-one-leg`.

## How it showed

For a sweep over three assets, the place that the public trades give led to one leg, with no certificate, and `verify` refused that answer.

## Cause

That place holds one pair's settlement, whose certificate is in an earlier record. The saved file followed it there, and the laid-out answer did not.

## Fix

Both now find the record of the whole fill.

## Cost

A walk back through the account's history, as for the file.

## Test

`the_place_of_one_leg_of_a_sweep_gives_the_whole_fill` in `crates/cli/tests/answers`.
