# A delayed cancel-all did not count the iocs that it ended

**Found by** an independent test of the ledger (`ledger-delayed-cancel-all-miscounts`).

**How it showed.** With the default delay, a cancel-all ended one bid and three iocs, and said `closed: 1`. In a silent group it was not answered until something else made a commit.

**Cause.** Orders under way were counted in phase 4 of the commit in which the stop began. A delayed one begins in phase 5. It was then waiting for that count, with no timer.

**Fix.** `Rule::CountedStops`. A stop counts its owner's takers when it starts, by a new index of takers by owner, and is answered at once if it has nothing to wait for. One that starts in phase 5 gives up its fills there, and wakes the ledger.

**Cost.** One entry in an ordered set for each taker.

**Test.** `market` `delays::a_delayed_cancel_all_counts_the_iocs_that_it_ends` and `a_delayed_cancel_all_is_answered_in_a_silent_group`.

**Not chosen.** Counting again after phase 5. A sweep in line, or one whose home has yet to gather, ends before any later count.
