# A handover that was promised for the end of the gap never came

**Found by** an independent test of the operator's tools.

**How it showed.** With one member down, `approve` said "it takes effect in 47 s", and it never did.

**Cause.** The group needed the newcomer, and an operator's sight of that counts for 30 s.

**Fix.** If a staying member is down or has lied, `approve` waits the gap out, looks again and approves again. A longer life for the sight would hand seats to dead peers.

**Cost.** The command can run for 15 minutes.

**Left.** If the member goes down after `approve` has ended, an operator must approve again. `member approvals` shows the wait.

**Test.** `cli` `a_handover_beside_a_dead_member_follows_a_gap_that_outlasts_the_sight_of_the_newcomer`.
