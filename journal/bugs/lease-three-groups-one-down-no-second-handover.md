# With one of three groups down, the others can have no second handover

**Found by** an independent check of the lease. **Still open.**

**How it shows.** In a network of three groups, one is down. Another replaces a member. It can then have no further handover until that group is back, not even of the same seat or of an address. So a newcomer that fails cannot be replaced.

**Cause.** After a handover, a group chooses no other until over half of the other groups have pinned it. Over half of two is both. Half used to be enough, but then a client of three groups would have to hear all three for its lease ([entry 251](../251-a-lease-on-the-roster.md)).

**What would fix it.** A new key for another seat must wait, or a client's lease could span two retired keys. A change of the same seat or of an address retires no further key of the epoch that the others know, and already waits for no gap.
It could skip the wait for pins too. That is not built, here or for [a group that is cut off](kb26-cut-off-group-cannot-replace.md).

**Test.** `market` `members::known_issue_one_group_of_three_that_is_down_bars_a_second_handover_of_the_same_seat` is expected to fail. With two groups the same steps pass, in `a_group_that_is_cut_off_can_replace_one_member`.
