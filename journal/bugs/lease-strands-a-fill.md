# The end of one group's lease left a partner's fills in doubt

**Found by** reading T8, and shown on real peers.

**How it showed.** Two groups of four reach only each other. The maker group's lease ends first, since it first started 44 s earlier. A buy is then not answered, and its funds stay locked
for as long as the other groups are away. Before T8 the two needed no panel (F9).

**Cause.** Only the group whose lease was ending stopped opening fills. Its partner, whose lease may be over four minutes later, went on opening them, and those Opens were dropped.

**Fix and cost.** A group warns those that answer it of the lease's end, every 0.4 s, and they open no fill with it for 2 s (T8). A sound network sends no warning.
After a partition, such a pair may trade up to 2 s later.

**Test.** `peer` `no_fill_opens_toward_a_group_whose_lease_on_the_home_has_ended`.

## The same after a restart

**How it showed.** Four groups stopped for longer than a lease, and two came back. On real peers, all of 8 buys sent in their first 2 s stayed locked.

**Cause.** A ledger that had been down opened fills for 2 s while it asked for its lease, so that a restart would refuse nobody.

**Fix.** It opens none. Its members hold new orders until the answers are in, for 2 s at most ([entry 420](../420-orders-wait-for-the-lease.md)). Now none of the 8 stays locked.

**Cost.** On the small side those first orders, and sealed cancels, are answered up to 2 s late.

**Tests.** `peer` `a_group_that_comes_back_with_no_lease_on_the_small_side_opens_no_fill` and `a_taker_waits_for_the_lease_of_a_group_that_has_just_come_back`.
