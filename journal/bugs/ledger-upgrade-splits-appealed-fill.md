# A fill that was in doubt at the upgrade settled by halves

**Found by** an independent test of the fixes to the panel (`ledger-upgrade-splits-appealed-fill`). No release had it.

**How it showed.** A group with two handovers settled an ioc through the panel while its partner was cut off. All peers were upgraded. The partner's first commit aborted the fill.

**Cause.** New rules take [two authors' word](kb43-one-block-raises-the-rules.md), so a group can run a commit or two under rules 3 on the new program. The panel was already under rules 4, and sent [abridged witnesses](panel-oversize-decision-splits-a-sweep.md). Rules 3 took those for forged.

**Fix.** Under the earlier rules a message with such a witness, at any depth, is neither applied nor acknowledged. Its sender says it again. No sound group of an earlier release sent one, so their logs replay as they were.

**Cost.** That stream waits for one repeat.

**Test.** `commit` `random::every_sweep_ends_whole_in_groups_that_come_back_before_they_take_up_the_newest_rules`.

**Not chosen.** Having members order no stream until the rules have risen. One liar could still order it.
