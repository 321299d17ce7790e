# A group that starts cut off after ten minutes takes no cancels

**Partly fixed.**

**Found by** a reading of the code.

**How it showed.** It serves nothing until another group confirms its clocks, or its operators set `trust_clock`.

**Cause.** It cannot tell a long outage from [wrong clocks](panel-kb18-group-time-thrown-ahead.md), and no member signs a block meanwhile.

**Fix, for a restart.** A member whose machine has not rebooted now [recalls its time](../746-what-a-peer-must-learn-at-its-start.md), and waits for nobody. Two such members bear the others' clocks out.

**Open after a reboot** of three members or more. Nothing was built for that. Any commit needs a time, and we found no safe one. The members' own clocks may be the wrong ones. At the old time, a cancel is dated too far ahead to be admitted, and a lying member could put a request of an expired key into its block.
So it needs a state of the ledger in which only ends run, whatever their dates, and a rule for that in the audit. While the group waits, none of its offers can be taken.

**Test.** `cli` `one_of_two_groups_that_restarts_alone_with_its_clocks_a_year_ahead_takes_a_cancel`, and `replica` `a_member_that_recalls_the_time_needs_no_witness_and_makes_no_leap`. For a reboot, `known_issue_a_group_that_starts_cut_off_after_ten_minutes_serves_nothing` is expected to fail.
