# ops-absent-archive-skips-trades: an honest member denied history that it could not read

**Who found it.** A second independent test of the operator's tools, with a stand-in for a network share.

**How it showed.** With the one keeper's archive away for 3 s, `trades --after` said that five of six trades were no longer kept, and gave a `next`
past them.

**Cause.** A failed read gave an empty list, and an empty list means "does not exist".

**Fix.** The store answers `HistoryBusy` when the catalog has the height, or a file that it cannot read may have it. The search then ends as one that
ran out of time does: with what it has, or "busy".

**Cost.** Calls for archived history fail with 503 while the archive is away.

**Test.** `a_file_that_cannot_be_read_at_all_is_a_gap_and_no_failure` and `older_files_move_to_the_archive_and_are_read_and_scrubbed_there`, which
both expected the empty list.
