# Closing the Python client said that sent orders were not sent

## Found

By an independent test of the Python client, with the script `python-close-says-nothing-was-sent`.

## How it showed

`close()` a few milliseconds into `create_order` made it raise `BadRequest`, which means that nothing was sent. All ten such orders had run, and a program that signed them anew bought twice.

## Cause

A submission turned only `Unavailable` into `OutcomeUnknown`. The closed session raised `BadRequest` at the next broker, and that passed through. The reads that add times to an answer could replace it with the same error.

## Fix

Once a submission has begun, every error becomes `OutcomeUnknown`. A closed client or a wrong event loop is checked just before that, and is still a `BadRequest`. No error of the later reads replaces an answer.

The same search found two more places in the CCXT class. `create_orders` showed `AlreadyRan` as `rejected`, and a market order's retry was a `DuplicateOrderId` if the look-up of its first try failed. The first now has no status. The second is the new `MayHaveRun`, which is CCXT's `RequestTimeout`.

## Cost

`submit` on a closed client gives `OutcomeUnknown`, since that request may have been sent before.

## Test

`test_closing_a_client_never_says_that_a_sent_order_was_not_sent` in `clients/python/tests/test_once.py`.
