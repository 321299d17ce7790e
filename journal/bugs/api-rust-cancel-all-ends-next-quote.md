# In Rust, a cancel-all ended its own program's next quote

## Found

By an independent test of the command line, the Rust library and the HTTP API, with the script `api-rust-cancel-all-ends-next-quote`.

## How it showed

A cancel-all and a quote were started in that order, without waiting. All of 20 quotes were refused as `stopped`, or cancelled.

## Cause

A call that goes to several groups starts a task for each, and each task took its sequence number when it ran, after the later call had.
Behind that lay a second fault: a stop could join a request that held orders with its own number. Those were called for after it, and a request runs in order.

## Fix

The number is taken once, when the call is first polled, for the switch and for changes of keys too. A stop joins only a request whose number is one less than its own. Python takes its numbers before it starts any task.

## Cost

One more exchange with the client's own task for each such call.

## Test

`a_cancel_all_has_its_place_before_a_quote_that_is_called_for_after_it` and `a_stop_does_not_run_after_an_order_that_was_called_for_later` in `crates/client/tests/repeats.rs`.
