# A transfer that was refused was called paid

**Fixed.**

**Found by** a tester, with `record8-refused-transfer-is-called-paid`.

**How it showed.** A first try waited for funds, and a second program repeated it and was paused. The first was refused, and its commit pruned. Python's `transfer` then returned an id, and the payee had nothing.

**Cause.** With the first answer gone, the client took the `Duplicate` record for proof that the first try had run. That holds only if the first had its answer by then, since a refusal frees the id.

**Fix.** If the first try was still pending, `answer_to_retry` says `pruned`, which means "may have run". HTTP goes through it too. One more repeat then gets a certain answer.

**Cost.** None.

**Test.** `a_first_try_that_was_pending_is_not_said_to_have_run_once_its_answer_is_pruned`, in `client`.
