# A transfer paid and then aborted when its log was full

## Found

By an independent test of the command line, the Rust library and the HTTP API, with the script `api-transfer-aborts-on-full-log`.

## How it showed

With stdout and stderr on a full device, `transfer` paid and died of SIGABRT. A loop that retried on failure paid three times.

## Cause

`eprintln!` panics if it cannot write, and releases abort on a panic. The warning that the result could not be written was such a line.

## Fix

The crate `console` has `println!` and `eprintln!` that drop a line which cannot be written. The command line, the operator's commands, the audit, `dev`, `replay` and `sim` use them.
Results that the exit status does not give were already written with their errors handled, and a peer's log has a queue of its own.

## Cost

None.

## Test

`an_interrupted_order_and_an_unwritable_result_still_give_their_ids` in `crates/cli/tests/trading.rs`.
