# A statement names no signer for a cancel-all

**Found by** an independent test of statements.

**How it showed.** No row named the granted key that had cancelled all. The first row under `--since` often lacks its signer too.

**Cause,** from reading the code. It lies in `Sheet::entries`.

**Open.** No fix has been tried.

**Test.** `test_known_issue_a_statement_hides_who_cancelled_all` is expected to fail.
