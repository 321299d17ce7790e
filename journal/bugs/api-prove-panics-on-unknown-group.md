# `prove --claimant` aborted on a mistyped id

## Found

By an independent test of the command line, the Rust library and the HTTP API, with the script `api-prove-panics-on-unknown-group`.

## How it showed

With a claimant whose group was 16,384 or more, the command died of an overflow.

## Cause

It worked out a member's number from the group, to choose a broker, before anything had checked the group.

## Fix

The claimant's group is checked first. The order's own is checked by the read of its fate.

## Cost

None.

## Test

`a_proof_for_a_claimant_of_no_group_is_an_error` in `crates/client/tests/whole.rs`.
