# An edit's retry said both "may have run" and "try again"

**Fixed.**

**Found by** a tester, who also saw that two pages of the manual disagreed on `retry_too_old`.

**How it showed.** An edit timed out. Its retry could not be signed, and its error read "... may have run, or may yet: ... nothing was sent, so it is safe to try again".

**Cause.** The error's code was corrected for the earlier try, and its text was kept whole.

**Fix.** `Failure::leaving_open` keeps the cause and drops the advice. Both pages now say that `retry_too_old` allows a new client id only once a statement shows that the action never ran.

**Cost.** None.

**Test.** Python's `test_a_retry_that_is_not_sent_does_not_advise_signing_anew`.
