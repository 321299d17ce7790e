# ops-crash-in-upgrade-looks-like-restore: a crash in an upgrade cast doubt on a whole disk

**Who found it.** An independent test of the operator's tools.

**How it showed.** A member was killed in its first start after the upgrade, between writing its log's new mark and deleting the old. It then took its directory for a
copy and waited for all three others, so with one of them down the group stopped.

**Cause.** Any second mark counted as a restore. On a file system with no birth times, the new mark was also judged by the `identity` from before the upgrade.

**Fix.** Two marks of one log that are both originals, and say that it reached as far, are no restore. While an upgrade is unfinished, either `identity` may stand behind a mark.

**Cost.** None.

**Test.** `an_upgrade_that_is_cut_short_between_its_two_marks_casts_no_doubt`. No test runs on a file system without birth times.
