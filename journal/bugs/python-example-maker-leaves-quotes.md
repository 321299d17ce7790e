# The example maker could quote with no switch armed

## Found

By an independent test of the Python client, with the script `python-example-maker-leaves-quotes`.

## How it showed

One read took 11 s, so the switch fired before the bot quoted. It was then killed, and its quotes stayed.

## Cause

It armed, read for up to 30 s, and then quoted. A switch ends only the orders that were signed before it fired.

## Fix

Both example bots sign a quote only within half the switch's time of starting to arm it. One that is held up after that is refused as `stopped`. An expiry on each quote was rejected, since renewing it would lose the quote's place in the queue.

## Cost

A bot whose round takes over 5 s does not quote in it.

## Test

`test_the_example_maker_does_not_quote_once_its_switch_may_have_fired` in `clients/python/tests/test_lists.py`.
