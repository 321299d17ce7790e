# After an upgrade from format 2, a maker's balances are seldom whole

**It is open.**

**Found by** an independent test of earlier tests' leads (`lead-upgrade-leaves-balances-never-whole`).

**How it shows.** Format 2 was stopped while sweeps over three groups were certified and not yet settled. Their maker's tallies never cancel out again, so a read beside its trades says `whole: false`. The balances are right.

**Cause.** Rules 3 add shares to a maker's tallies at the certificate, which settling and the other groups' shares cancel (S4). Rules 2 added none, so a fill that spans the change has only some.

**Why it stays.** The shares are added under rules 3, which must replay as released, and networks that have upgraded already hold such tallies. Nothing in a fill says which rules opened it.
Setting all tallies to zero under rules 4 would spoil them for every fill that is under way at that upgrade. Stopping the sweeps before an upgrade from format 2 avoids it.

**Test.** `market` `waiting::known_issue_a_sweep_that_is_settling_at_the_upgrade_from_rules_2_spoils_its_makers_tallies`, which is expected to fail.
