# Brokers never left a member that dropped only seals

**Partly fixed.**

**Found by** timing takers under each lie in the simulator. Their p99 was three to four times as long, for as long as the lie lasted.

**Cause.** The client's second copy, by another broker, is ordered before the first broker's timeout. The liar then passes on that answer, so its route looks sound.

**Fix.** A broker times when a seal is opened, which no member can say before some copy is ordered. It leaves a route after two late openings in a row, unless its other requests are as slow. It sends nothing again for that.

**Left.** Each broker finds out for itself, and tries the usual route again after a minute. A member that also delays all its answers, and still answers pings, is not found.
Over the first 6 s, the p99 is still 2.1 times as long in one room, and 3.6 times between sites. [Entry 422](../422-the-first-seconds-of-a-lie.md) has five tries.

**Test.** `sim` `brokers_leave_a_member_that_drops_only_seals`. `known_issue_until_brokers_have_left_it_a_member_that_drops_seals_doubles_the_tail` is expected to fail.
