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

A program can still give two actions one id, by `Options::number` or in a request that it encodes itself. When the group says that such an id has its answer already, the client or broker now fetches the request that ran.
If that holds another action, the outcome is `conflict`. It does so for an acknowledgement, which fits any setting, and for an order that filled. Other answers repeat the action's terms, or claim nothing.

## Cost

An id that is fixed by `admit_by` and a client id differs from the one that format 3 made. The client id still keeps the action from running twice.
A repeat of a setting or of a filled order takes one more fetch, unless the Rust client drew its number.

## Test

`under_a_fixed_time_and_client_id_only_the_same_action_has_the_same_id` in `crates/api/src/draft.rs`, `a_fixed_id_gets_the_first_answer_again_but_not_for_another_action` in `crates/client/tests/outcomes.rs`, `bad_calls_get_stable_codes`, and `cli` `operating` `privacy::an_action_under_a_used_id_is_not_given_the_first_ones_answer`.

## Tried, and left

A program that gives two actions one number and one admit-by time can still get the first one's answer, if that fits both, in these cases:

| Case | Why |
|---|---|
| Both are under way at once, at different brokers | The answer comes before `Skipped`. |
| The second had to be sent again, and its client or broker had yet to see the commit of the first's answer | A resend is told that its id is used as a matter of course. Checking those too took the longest wait beside censors from 6.3 to 9.1 s, and two drills failed. |
| The broker lies | It can withhold `Skipped`, or the request. |
| The first had to wait, or its request is over 256 records back | No index leads to a setting's request. |
| Two orders rest with one limit, and differ in fee, expiry or post-only | Repeats of quotes are the bulk of a surge, so they are not checked. |

A fetch for every answer would close the first case, at the cost of a round trip for every action over HTTP and FIX. It would not close the second. An answer names only the id, and a liar can leave a record out of any search.
That takes an id which covers its action, and every released client works ids out without it.

## Format 5

An id covers its action ([entry 231](../231-an-id-covers-its-action.md)), which ends all five cases. The fetch and the derived numbers are gone, with their tests.
The tests are `an_action_under_the_number_of_another_is_not_given_that_ones_answer` in `verify`, and `admission::another_action_under_a_used_number_has_its_own_id_and_answer` in `market`.
