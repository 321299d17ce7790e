# A group counted its own stall against all its partners

**Fixed.**

**Found by** a tester on forty machines. After a stall of 5 s the hub called all 59 other groups out of reach, twice, and trade was lost for 24 s. `known5-k34-*` showed takers refused after all groups had been paused.

**Cause.** A group was out of reach once a message to it was 2 s old by the sender's time, which had gone on through the sender's own stall.

**Fix.** [Waits for others leave out a group's own stalls and backlogs.](../1530-slow-is-not-out-of-reach.md) `known5-k34-*` passes. The forty machines have not been run again.

**Cost.** A group that stalls during a true partition notices that later, by as long as it stalled.

**Tests.** `commit` `slowness::a_group_does_not_count_its_own_stall_against_another` and `nor_its_own_backlog`, and `market` `lateness::a_sender_that_has_stalled_does_not_go_alone_or_refuse_takers`.
