# `status` hides a hole in the history of a member with a retention

**Found by** an independent test of the fixes to history (`ops-status-hides-hole-in-history`).

**How it shows.** A member is away while most of its retention is written. It fetches the newest part and keeps its old files. It then reports `first_height: 1, missing_commits: 0`, as a full copy does, and lacks about 300 commits, until those files are pruned. Format 3 has it too.

**Cause.** Gaps are listed only where the retention has room, but the first height is taken from all files.

**Fix.** The store lists such holes apart, and `first_height` is the first height above the last of them. The member also took those heights for its own when it denied a fetch,
and so named no other keeper. It now names them.

**Cost.** None.

**Test.** `peer` `disks::a_hole_that_the_retention_has_no_room_for_is_neither_hidden_nor_denied`, and `store` `history::a_hole_below_what_the_retention_wants_is_listed_apart`.
