# Any panic in the HTTP API ended the member

## Found

By a review of the design (KB40). No input was known to cause one.

## How it showed

The API expects Tokio to contain a panic, as it does in tests. Releases were built to abort.

## Cause

`panic = "abort"` holds for a whole program.

## Fix

Releases unwind, and the API refuses to build otherwise. The programs' panic hook aborts before anything unwinds, unless the thread is the API's, so a panic in the ledger, replica or store still stops the process at once. That now holds in development builds too.
A lane whose client has panicked connects anew, and a stream whose task has panicked ends with an error.

## Cost

A larger program, with tables for unwinding.

## Test

`a_panic_in_the_api_fails_its_call_and_any_other_ends_the_process` in `crates/node/tests/panics.rs`.
