# A moved member was convicted when its old host started again

**Found by** an independent test of the fixes to history and disks.

**How it showed.** After a move by the manual, the old host rebooted. Both peers were ready, and `status` named the member as a liar.

**Cause.** The old peer looked for a twin only at the address in its own roster file, which was its own.

**Fix.** A start asks the three mates for the group's handovers. If its key answers at an address that only they knew, it fails and says so. It now waits for a twin at every address that it knew itself, too. The manual says to disable the old service.

**Cost.** A start takes about 1 s longer while a mate is paused or drops packets, and 2 s where an old address does.

**Before the approval** nobody can prove the new address, so the old host still started. Each mate's status now lists the seats that it is connected to, and a start waits while two list its own. One may lie.
A mate that is asked also sends something on each such connection, so that one to a host which has lost power ends within about 3 s. A peer with `--allow-faults` skips this, since tests run twins on purpose.

**The wait made a race,** which another test found. When the moved peer restarted, both saw the seat free, and both ran. A peer that has seen a twin for a second now starts only once that has been gone for 5 s.

**A twin that was cut off,** or that started at the same moment, was still missed, since a look is no grant. Each mate now links with one run of a key at a time, and tells a second so. Only one run can have two mates.
The other drops its third link, and stops after 5 s, so that it starts by K1 again. One mate's refusal stops nobody, since it may lie. The run that stops is the one that came later, which may be the new host.
A stolen key that holds the links now keeps its owner out, as the wait at a start already did. That seat is the group's one fault either way.

**Test.** `node` `a_second_run_that_two_mates_refuse_gives_up_and_one_refusal_does_not_stop_it`. `cli` `an_old_host_that_starts_while_the_new_one_is_cut_off_gets_nobody_convicted`, `the_host_that_a_member_has_moved_from_does_not_start_beside_it` and `the_old_host_waits_beside_a_move_that_is_not_yet_approved`. `node` `a_twin_that_has_lasted_is_given_time_to_restart_and_a_leftover_is_not`.
