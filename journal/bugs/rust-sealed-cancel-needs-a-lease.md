# With no lease, the Rust client never sent a sealed cancel

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** With half of the groups down, `cancel --seal` said that it may have run. It had sent nothing, and the offer traded later.

**Cause.** A sealed request waited for locks, and none are used without a lease.

**Fix.** A request of only cancels waits 2 s for locks, and then goes plain. While nothing can be sealed, a cancel shares no request with anything that must be.

**Cost.** Brokers see that cancel and its key.

**Test.** `with_no_lease_a_cancel_that_was_to_be_sealed_goes_plain_and_leaves_its_batch_behind`, and `every_way_of_taking_back_reaches_its_group_with_no_lease`, on real peers.
