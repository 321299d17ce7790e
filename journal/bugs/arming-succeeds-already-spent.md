# An arming succeeded though it was already spent

**Found by** an independent test of [dated switches](../731-a-switch-counts-from-its-date.md), on real peers, before their release.

**How it showed.** A group paused for 6 s during an arming for 5 s. The call succeeded, and the quote that followed outlived its program.

**Cause.** The arming counted from its date, and so fired in the commit that acknowledged it.

**Fix.** A date counts only if the switch is armed. Otherwise there is no firing to put off.

**Left.** Over HTTP, a renewal whose `first_tried` comes from a slow clock is acknowledged, and adds less than its span, or nothing.

**Test.** `market` `switches::a_dated_arming_that_finds_no_switch_armed_has_its_whole_span`.
