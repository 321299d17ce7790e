# A backup that is linked back into its old directories is not doubted

**Found by** a reading of the code.

**How it showed.** After `cp -al backup/. data`, the peer takes its disk for whole until a mate shows otherwise.

**Cause.** Every inode and birth time is the one that the peer made, so it is [a snapshot](kb6-snapshot-signs-twice.md), with the same harm.

**Why it is open.** Only counts of links and status times differ, and making a backup changes those too. That [once cost peers their logs](ops-upgrade-discards-own-log.md). No other way was tried. Creating the file `doubt` closes the case.

**Test.** `store` `known_issue_a_backup_that_is_linked_back_into_the_old_directories_casts_no_doubt` is expected to fail.
