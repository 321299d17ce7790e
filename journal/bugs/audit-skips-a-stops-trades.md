# The audit did not check which trades a stop's end lists

**Found by** porting a doctored history to the one book: it passed the audit.

**Cause.** Under format 6's rules, a stop's record named its fills, and the audit checked those. Under format 7's an offer can trade until its book does the stop, and nothing checked that list.

**Fix.** The answer to a cancel-all, and a switch's `SwitchDone`, must list every trade of its orders since the stop.

**Test.** In `market`: `doctored::a_stops_end_lists_another_fill`.
