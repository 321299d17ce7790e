# Another group's files made a member delete its history for good

**Found by** an independent test of the fixes to history and disks.

**How it showed.** With a busier group's files copied in, a member at height 115 had no history, gave 535 as its first height, and was ready with nothing missing.

**Cause.** A start applied the retention to files that nobody had checked. The new note of what was pruned then kept the foreign height, so nothing was fetched again.

**Fix.** A start with a retention first checks local files from the top down, until eight are not foreign. Finding a foreign file, then or later, deletes the note.

**Cost.** Such a start reads eight blocks. Checking all would read one for each 64 MiB kept.

**Left.** Foreign files lower down, or in the archive, can still push history out. It is fetched again once the scrubber has found them.

**Test.** `store` `foreign_files_do_not_count_against_the_retention` and `what_foreign_files_in_the_archive_have_pushed_out_is_wanted_again`.
