# A statement verifies with a changed memo or client id

**Found by** an independent test of statements.

**How it showed.** `verify` passed copies with a memo's case changed, and with the id `0004711` made `4.711e3`.

**Cause,** from reading the code. `same` in statement/cells.rs ignores case and compares by value in text columns too.

**Open.** No fix has been tried.

**Test.** `test_known_issue_a_statement_verifies_with_a_changed_reference` is expected to fail.
