# `resolve` said that a paid transfer's repeat never ran

**Fixed,** for actions that the libraries or the command line sign.

**Found by** a tester, with `clients8-resolve-says-a-paid-transfers-repeat-never-ran`.

**How it showed.** A transfer's answer was lost, and then its repeat. `resolve` of the repeat gave `never_ran`, which is safe to sign anew.

**Cause.** Only the call itself [asked who holds the client id](repeat-is-told-that-it-never-ran.md). Another program cannot even tell that there was one.

**Fix.** The client keeps its last 16,384 named tries that did not run themselves, and `outcome_of` asks in the same way. If the holder is still pending, both wait for it before they sign the action again, since its refusal would let that run. For other programs, [the action's id has a mark](../1800-what-counts-as-an-earlier-try.md#another-program), and they give `retry_too_old`.

**Cost.** `resolve` may sign an action that changes nothing. A group does not answer that question for an order that it has forgotten, so that gets `retry_too_old` and not `forgotten`. Another program gets `retry_too_old` for a lost first try too. An id that was made by hand, or by release 0.7.0, has no mark, so `resolve` still speaks of that one try.

**Tests.** Python's `test_resolve_asks_who_has_the_client_id_of_a_lost_try` and `test_another_program_is_not_told_that_a_lost_repeat_never_ran`. The wait for a pending holder has no test.
