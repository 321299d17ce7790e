# A group that starts cut off after ten minutes takes no cancels

**Found by** a reading of the code.

**How it showed.** It serves nothing until another group confirms its clocks, or its operators set `trust_clock`.

**Cause.** It cannot tell a long outage from [wrong clocks](panel-kb18-group-time-thrown-ahead.md), and no member signs a block meanwhile.

**Why it is open.** Not tried. The group could order only cancels at its old time, but it would have to admit requests that are dated far ahead of that. While it waits, none of its offers can be taken.

**Test.** `replica` `known_issue_a_group_that_starts_cut_off_after_ten_minutes_serves_nothing` is expected to fail.
