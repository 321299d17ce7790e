# `status` hides a hole in the history of a member with a retention

**It is open,** and no fix has been tried.

**Found by** an independent test of the fixes to history (`ops-status-hides-hole-in-history`).

**How it shows.** A member is away while most of its retention is written. It fetches the newest part and keeps its old files. It then reports `first_height: 1, missing_commits: 0`, as a full copy does, and lacks about 300 commits, until those files are pruned. Format 3 has it too.

**Cause.** Gaps are listed only where the retention has room, but the first height is taken from all files.

**A way to fix it.** Give the first height above the last hole that is not listed.

**Test.** `store` `history::known_issue_a_hole_below_what_the_retention_wants_is_not_shown`, which is expected to fail.
