# Some restored backups were not taken to be old

REC3.

**Found by** an independent test of leads from reading the code (`lead-restored-backup-is-not-doubted`).

**How it showed.** A directory was backed up and restored by `cp -al`, or format 1's by `cp -a`. Its peer was in doubt only once a mate had told it, as after [a snapshot](kb6-snapshot-signs-twice.md).

**Cause.** The mark's fingerprint was of its inode and birth, which links keep. Format 1 stored no fingerprint.

**Fix.** A directory cannot be linked, so the fingerprint also covers the birth of `log/`. Making a backup, renaming, and changing owners, modes or times leave that as it is.
A fingerprint of format 3 still holds, and the upgrade writes a new one.

Older backups are judged by their times, at the upgrade alone. A log of format 1 or 3 is a copy if each of its files was born before `log/`, as links are. So is one of format 1 if some file was born after the last write to any, as after `cp -a`, `tar` or [`rsync`](ofix-rsync-restore-is-not-doubted.md).
Every start makes a file, so a copy that has run since does not count.

**Cost.** Moving the files of `log/` one by one into a new directory counts as a copy. Where a file system keeps no birth times nothing changes: a link changes the status time of `identity`, which already counts.
A sound older disk is doubted once, at its upgrade, if its clock has stayed behind the birth of `log/`, or if the times of all its log files of format 1 were set back, by hand or by its clock. That peer then needs all three others to start.

**A copy without its times.** After `cp -r`, a file of format 1 was born and then written, as the peer's own are. The count of links and the status time do not help, since making a backup changes them, which [once cost peers their logs](ops-upgrade-discards-own-log.md).
So `harbourline-format-4` now doubts every disk of format 1. A group of that format needs all four members to start, or operators who delete `doubt` because one is gone for good.

**Tests.** In `store`: `a_backup_of_hard_links_casts_doubt_only_once_it_is_restored`, `a_restored_backup_of_disk_version_1_casts_doubt` and `a_restored_backup_of_disk_version_3_that_is_made_of_hard_links_casts_doubt`.
On a stored network: `a_backup_of_format_1_that_is_restored_without_its_times_is_doubted`.
The store's tests of older disks are in `e491091`, since only `harbourline-format-4`, which is built from that commit, still reads them.

`sickness::a_backup_a_stray_log_and_a_snapshot_each_get_their_due` stood in for a snapshot with links in a new directory, which is now seen as a copy. It now puts the links back into the old directories, as a snapshot would, and asserts the same.
