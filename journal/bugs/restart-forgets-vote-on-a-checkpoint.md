# A member never saved a checkpoint that it passed after the others had restarted

**Found by** reading, in an independent test of the fixes to ordering.

**How it showed.** In a test of the replica, a member that was stopped before it had saved a checkpoint made it again, and waited for a second vote until the next one. Its log and its restarts stayed longer, and it could not offer that checkpoint.

**Cause.** Members repeat their last vote in each answer to a fetch, but kept it only in memory.

**Fix.** After a restart a member repeats the signature that its saved checkpoint holds.

**Cost.** None.

**Test.** `a_member_saves_a_checkpoint_that_it_passes_after_the_others_have_restarted` in `crates/replica/src/tests/scenarios.rs`.
