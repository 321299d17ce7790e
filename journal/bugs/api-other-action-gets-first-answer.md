# A different action under a used client id got the first one's answer

## Found

By an independent test of the command line, the Rust library and the HTTP API, with the script `api-other-action-gets-first-answer`.

## How it showed

Two drafts had one `client_id` and one `admit_by`. A cancel-all after a switch, and a revocation after a grant, were `acknowledged` and never ran. The same action, prepared again while its group was paused, got 409 `conflict`, and then ran.

## Cause

With both fixed, the number followed from the client id alone, so the two had one action id. A ledger skips a used id without comparing, and any setting fits any acknowledgement. "Already awaits its answer" was reported as `conflict`.

## Fix

The number is a hash of the client id, the action and its first try, in one function for drafts and Rust. The same action keeps its id. A different one gets its own, and the ledger's comparison of client ids answers `duplicate`.
A second request for an id that is under way at a broker gets 503, to be posted again. Python's numbers are always random.

## Cost

An id that is fixed by `admit_by` and a client id differs from the one that format 3 made. The client id still keeps the action from running twice.

## Test

`under_a_fixed_time_and_client_id_only_the_same_action_has_the_same_id` in `crates/api/src/draft.rs`, `a_fixed_id_gets_the_first_answer_again_but_not_for_another_action` in `crates/client/tests/outcomes.rs`, and `bad_calls_get_stable_codes`.

## Tried, and left

A program that itself gives two actions one number and one admit-by time can still get the first one's answer, if that fits both. Only a fetch of the admitted request for every answer would rule that out, since a broker can withhold `Skipped`. `an_action_under_the_number_of_another_is_not_given_that_ones_answer` in `crates/verify/tests/belonging/known.rs` shows it, and is expected to fail.
