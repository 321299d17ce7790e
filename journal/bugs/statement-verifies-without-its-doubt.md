# A statement verifies without its warning of fills in doubt

**Open.** A tester found it with `ledger8-statement-verifies-without-its-doubt`. It is what [an earlier fix](doctored-file-passes-for-an-old-one.md) missed.

**How it showed.** A statement began after its account's last request. With "leaves out fills in doubt" cut from its closing row, `verify` exited 0. Its report still named the fill.

**Cause.** `verify_vouched` falls back to an older release's layout unless one of the file's changes names a request, and whoever makes the file chooses where it starts. It should go by the closing read's format. That was not tried.

**Test.** Python's `known_issue_a_statement_does_not_verify_without_it`.
