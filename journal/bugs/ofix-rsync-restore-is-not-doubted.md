# A backup of format 1 that `rsync` restored was not taken to be old

**Found by** an independent test of [the fix for restored backups](lead-restored-backup-is-not-doubted.md) (`ofix-rsync-restore-is-not-doubted`).

**How it showed.** After `rsync -a --delete backup/ data/` and the upgrade, an honest member signed a round twice while the one member that had heard it was away, in 5 runs of 5.

**Cause.** Every log file had to look like a copy. `rsync` leaves alone the files that have not changed.

**Fix.** It is enough that one file was born after the last write to any. A peer's own newest file is always written when or after it is born.

**Cost.** A sound disk of format 1 is also doubted once if its clock stepped back past the birth of its newest file just before the upgrade. That peer then needs all three others to start.

**What stays.** A restore that makes no new file, such as `rsync --inplace`, or hard links put back into the old `log/`, leaves nothing to see. It is [like a snapshot](kb6-snapshot-signs-twice.md).

**Test.** `store` `a_backup_of_disk_version_1_that_replaces_only_some_files_casts_doubt`.
