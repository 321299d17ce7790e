# A statement verified without its warning of fills in doubt

**Fixed.**

**Found by** a tester, with `ledger8-statement-verifies-without-its-doubt`. It is what [an earlier fix](doctored-file-passes-for-an-old-one.md) missed.

**How it showed.** A statement began after its account's last request. With "leaves out fills in doubt" cut from its closing row, `verify` exited 0.

**Cause.** `verify` fell back to an older release's layout unless one of the file's changes named a request, and whoever makes the file chooses where it starts.

**Fix.** No layout may leave out a fill in doubt that the closing read names. Nothing signed shows that read's format.

**Cost.** A true statement of format 2 or 3 that was made during such a doubt gets `cannot tell`.

**Test.** Python's `test_a_statement_does_not_verify_without_it`.
