# Restarts in turn made a leap of a step of all clocks

**Found by** an independent test of older reports' leads (`lead-restart-after-clock-step-fires-switches`).

**How it showed.** All clocks stepped 5 minutes ahead, and a group's members were restarted one at a time. Group time leapt, a switch of 60 s that was renewed each second fired, and fills aborted.

**Cause.** A running member makes such a step up at double speed (G5). One that started believed any clock within 10 minutes of group time at once, and two of those set the group's time.

**Fix.** Members tell each other how far they have come. One that has yet to join goes on from the second lowest of its mates' times, if that is over 2 s behind its own (`WallClock::fall_in`).
If the whole group starts at once, nobody can tell a step from an outage, and its time moves on by the gap as before.

**Cost.** None.

**Test.** `g5_restarts_in_turn_make_no_leap_of_a_step_of_all_clocks` in `crates/replica/src/tests/scenarios.rs`.
