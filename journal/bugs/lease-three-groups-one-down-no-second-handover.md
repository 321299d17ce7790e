# With one of three groups down, the others could have no second handover

**Found by** an independent check of the lease.

**How it showed.** In a network of three groups, one was down. Another replaced a member. It could then have no further handover until that group was back, not even of the same seat or of an address. So a newcomer that failed could not be replaced.

**Cause.** After a handover, a group chose no other until over half of the other groups had pinned it. Over half of two is both ([entry 251](../251-a-lease-on-the-roster.md)).

**Fix.** A change of the same seat or of an address no longer waits for pins, unless a sweep is open ([entry 421](../421-a-second-unheard-handover.md)). A new key for another seat [still must](kb26-cut-off-group-cannot-replace.md).

**Cost.** One number for each stream, in the checkpoint.

**Tests.** `market` `members::with_one_group_of_three_down_only_a_new_key_for_a_second_seat_waits`, and the three after it.
