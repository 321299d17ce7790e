# A peer died of a full disk after the space was back

**Found by** an independent test of the core.

**How it showed.** Another program filled the disk for a moment. Later trading stopped the peer with "No space left".

**Cause.** The log's next file is made ahead, and its error was kept until the file was wanted. The thread that renames the log's mark likewise ended at its first failure.

**Fix.** Such a file held nothing, so it is ordered again, and the present one grows meanwhile. A write that is needed still stops the peer. The mark is tried again each second.

**Cost.** Syncs are slower while the file grows.

**Test.** `store` `a_spare_log_file_that_could_not_be_made_stops_nothing_and_is_made_again` and `the_mark_follows_the_log_again_after_a_rename_has_failed`.
