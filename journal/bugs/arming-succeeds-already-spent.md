# An arming succeeded though it was already spent

**Found by** an independent test of [dated switches](../731-a-switch-counts-from-its-date.md), on real peers, before their release.

**How it showed.** A group paused for 6 s during an arming for 5 s. The call succeeded, and the quote that followed outlived its program.

**Cause.** The arming counted from its date, and so fired in the commit that acknowledged it.

**Fix.** A date counts only if the switch is armed. Otherwise there is no firing to put off.

**Over HTTP** the same test showed that a `first_tried` from a slow clock spent a switch. `prepare` now leaves out a date that has no client id, so its armings count from their commits, as before. The test is `api` `a_callers_clock_dates_no_switch`.

**Test.** `market` `switches::a_dated_arming_that_finds_no_switch_armed_has_its_whole_span`.
