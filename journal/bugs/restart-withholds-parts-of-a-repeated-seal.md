# A group stopped for good when a seal was ordered again across a restart

**Found by** the simulator (seed 65102784 at 7d09c08), with a power cut, a twin, and copies of requests, and by an independent test of the fixes to ordering, with the script `order-repeated-seal-and-restart-stop-a-group`. The [fix of KB15](kb15-parts-shown-to-some.md) caused it.

**How it showed.** All four members were ready, with the same blocks, and each waited at a sealed commit for the others' parts. On real peers it took one member down, a client's retry and a clean restart. If all three regular members restarted, only the spare was stuck.

**Cause.** A replay counted parts in obsolete blocks, since a log of format 3 may rest on those. A seal that was ordered a second time had such parts from its first. So a member that replayed that commit took its own parts for given, and never gave them.
A member that decided the commit after its replay did not count those blocks. With the fourth member's parts lost, it never had enough, and gave none for later commits.

**Fix.** Obsolete blocks count only for commits of rules 3 or before. If such a commit still waits when the replay ends, its parts are heard afresh. If the replay has opened it with such blocks, the member gives its parts again, since a log does not show whether the others have opened it.

**Cost.** Until its first checkpoint under rules 4, a member sends the parts of its log's repeated seals again at each start.

**Test.** `a_member_that_restarts_gives_its_parts_for_a_seal_that_is_ordered_again` and `the_spare_opens_a_repeated_seal_that_the_others_have_replayed` in `crates/replica/src/tests/sealing.rs`, each under rules 3 and 4.
