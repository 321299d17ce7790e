# With no lease, a stop in one market or a reduction was not sent

**Fixed.**

**Found by** an independent test of the clients; the successor and the reduction by reading.

**How it showed.** `cancel-all --market` sent nothing for a market that was listed after the founding. For one with a successor it went to the delisted market. `reduce` sent nothing in any market.

**Cause.** Each needs a market's id, which came only from a read that could be believed.

**Fix.** They go by what the group has signed, though its members are unconfirmed. See [entry 570](../570-aiming-a-cancel-with-no-lease.md).

**A stop in a successor** then left after about 21 s, since each step waited out its 9 s for a lease. Now the market is looked up beside the first stop, and only a client's first cancel waits. It had run after 10.5 s, in `a_stop_in_a_successor_waits_for_a_lease_only_once`.

**Left.** `/v1/prepare` needs `id:NUMBER` for a market that its broker has never looked up.

**Test.** `every_way_of_taking_back_reaches_its_group_with_no_lease`, on real peers.
