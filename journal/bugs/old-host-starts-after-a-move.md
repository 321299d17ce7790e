# A moved member was convicted when its old host started again

**Found by** an independent test of the fixes to history and disks.

**How it showed.** After a move by the manual, the old host rebooted. Both peers were ready, and `status` named the member as a liar.

**Cause.** The old peer looked for a twin only at the address in its own roster file, which was its own.

**Fix.** A start asks the three mates for the group's handovers. If its key answers at an address that only they knew, it fails and says so. It now waits for a twin at every address that it knew itself, too. The manual says to disable the old service.

**Cost.** A start takes about 1 s longer while a mate is paused or drops packets, and 2 s where an old address does.

**Still open.** Until the move is approved, nobody can prove the new address, so the old host still starts. It also does while the new peer is down or out of reach, or no mate answers. We had no time to try a fix; the mates would have to tell of a live link with that key.

**Test.** `cli` `the_host_that_a_member_has_moved_from_does_not_start_beside_it`. Expected to fail: `cli` `known_issue_the_old_host_starts_beside_a_move_that_is_not_yet_approved`.
