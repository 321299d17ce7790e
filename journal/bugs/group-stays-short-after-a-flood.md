# A group stays short of space after a flood has gone

**Fixed.**

**Found by** a tester, with `ledger9-group-stays-short-after-a-flood-is-gone`.

**How it showed.** A stranger's orders made a group short of space. History dropped them, but the group still refused every order three minutes later, and after a restart.

**Cause.** The log and the last checkpoint still held the flood, and a member keeps room for two such checkpoints. Only more log brings the next one, and a group that refuses orders writes next to none. History too drops nothing until a later commit has moved its time on.

**Fix.** While its group is short, a member orders a read every 30 s. It asks for a checkpoint too, once the ledger remembers few actions.

At first it asked whatever the ledger held. That made `ledger8-strangers-cancels-stop-a-group` stop two members: two checkpoints of 6.7 MB, full of the flood, met 11 MB of space that had been kept for ones of 4.3. A wait of 90 s came next, but an action may be remembered for 140.

**What it costs.** Those checkpoints, and up to four small commits with each, for as long as the shortage lasts.

**Test.** `an_idle_group_that_is_short_of_space_drops_its_log`.
