# With no lease, a stop in one market or a reduction was not sent

**Fixed.**

**Found by** an independent test of the clients; the successor and the reduction by reading.

**How it showed.** `cancel-all --market` sent nothing for a market that was listed after the founding. For one with a successor it went to the delisted market. `reduce` sent nothing in any market.

**Cause.** Each needs a market's id, which came only from a read that could be believed.

**Fix.** They go by what the group has signed, though its members are unconfirmed. See [entry 570](../570-aiming-a-cancel-with-no-lease.md).

**Left.** With no lease each step first waits out its 9 s, so a stop in a successor leaves after about 21 s. `/v1/prepare` needs `id:NUMBER` for a market that its broker has never looked up.

**Test.** `every_way_of_taking_back_reaches_its_group_with_no_lease`, on real peers.
