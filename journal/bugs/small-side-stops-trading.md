# The small side of a long partition stops trading

**Open, by proof.**

**Found by** design ([253](../253-a-lease-for-ledgers.md)).

**How it shows.** Two groups that reach each other, but no more than half of all groups, refuse each other's fills once their leases wind down. A fill that is still in doubt then stays so.

**Why it has no fix.** Take group A, which has heard only from B's known keys for a whole handover gap. In one run those are B, cut off with it. In another, B is on the large side and has replaced two members, and A hears the two retired keys and one liar.
B has at most one faulty member in both runs, and A's messages are the same. If A trades in the first, it pays for forged grants in the second. So either the large side may not replace members while a group is away, or the small side stops. Safety chose the second.
A longer handover gap lengthens the time, and makes replacing a second member as much slower.

**Test.** `sim` `known_issue_two_groups_that_reach_only_each_other_stop_when_their_leases_end` is expected to fail. The second run is `market`'s `a_group_that_may_have_missed_two_handovers_takes_no_stream_until_half_of_the_others_agree`.
