# A group stopped for good when a seal was ordered again across a restart

**Found by** the simulator (seed 65102784 at 7d09c08), with a power cut, a twin, and copies of requests. The [fix of KB15](kb15-parts-shown-to-some.md) caused it.

**How it showed.** All four members were ready, with the same blocks, and each waited at a sealed commit for the others' parts.

**Cause.** A replay counted parts in obsolete blocks, since a log of format 3 may rest on those. A seal that was ordered a second time had such parts from its first. So a member that replayed that commit took its own parts for given, and never gave them.
A member that decided the commit after its replay did not count those blocks. With the fourth member's parts lost, it never had enough, and gave none for later commits.

**Fix.** Obsolete blocks count only for commits of rules 3 or before. If such a commit still waits when the replay ends, its parts are heard afresh.

**Cost.** None.

**Test.** `a_member_that_restarts_gives_its_parts_for_a_seal_that_is_ordered_again` in `crates/replica/src/tests/sealing.rs`.

**Left.** Until a group has taken up rules 4, a replay can still open such a commit from obsolete blocks alone, and that member then gives no parts for it. The others need the remaining three. A log does not show whether format 3 had opened its last commit.
