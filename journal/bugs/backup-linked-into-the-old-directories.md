# A backup that is linked back into its old directories was not doubted

**Found by** a reading of the code.

**How it showed.** After `cp -al backup/. data`, the peer took its disk for whole until a mate showed otherwise.

**Cause.** Every inode and birth time is the one that the peer made, so it is [a snapshot](kb6-snapshot-signs-twice.md), with the same harm.

**Fix.** We first held that nothing tells the two apart: only counts of links and status times differ, and judging by those [once cost peers their logs](ops-upgrade-discards-own-log.md).
But links share their contents. The peer now writes how far its log has reached into the file `reached`, in place, whenever it renames its mark. The backup's link shows that too, so its log is seen to be short.

**Cost.** One small write a second, with no sync. Like the mark it may be a second behind after a kill, so a backup from that last second is still as a snapshot.

**Test.** `store` `a_backup_that_is_linked_back_into_the_old_directories_casts_doubt`.
