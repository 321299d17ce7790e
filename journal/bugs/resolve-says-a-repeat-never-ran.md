# `resolve` said that a paid transfer's repeat never ran

**Partly fixed:** in the client that signed the repeat. No other knows its client id.

**Found by** a tester, with `clients8-resolve-says-a-paid-transfers-repeat-never-ran`.

**How it showed.** A transfer's answer was lost, and then its repeat. `resolve` of the repeat gave `never_ran`, which is safe to sign anew.

**Cause.** Only the call itself [asked who holds the client id](repeat-is-told-that-it-never-ran.md).

**Fix.** The client keeps its last 16,384 named tries that did not run themselves, and `outcome_of` asks in the same way. If the holder is still pending, both now wait for it before they sign the action again, since its refusal would let that run.

**Cost.** `resolve` may sign an action that changes nothing. A group does not answer that question for an order that it has forgotten, so that gets `retry_too_old` and not `forgotten`.

**Tests.** Python's `test_resolve_asks_who_has_the_client_id_of_a_lost_try`. The wait for a pending holder has no test. The expected failure is `test_known_issue_another_program_is_told_that_a_lost_repeat_never_ran`.
