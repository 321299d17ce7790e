# The audit dropped a member's whole history if its archive was not there

**Found by** an independent test of the operator's tools (`ops-audit-drops-copy-with-absent-archive`).

**How it showed.** Four data directories were copied to a machine without their archive. Each held every commit, yet the audit said that no member had the first.

**Cause.** The files were listed together with the archive's, and a failure of that list discarded the copy.

**Fix.** The reader reports the absent archive as damage, and goes on with the local files. The audit warns, and fails only for a commit that no copy has.

**Cost.** None.

**Test.** `store` `a_reader_reports_an_archive_that_is_not_there_and_gives_the_local_files`.
