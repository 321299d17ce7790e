# A frozen FIX gateway left its orders live

**Found by** reading the gateway's design, and then shown on real peers.

**How it showed.** The gateway was paused, and its client hung up. A minute later its offer traded despite `cancel_on_disconnect`. A dead machine or container did the same.

**Cause.** All that could cancel ran on the gateway's machine, and acted only when the gateway's process ended.

**Fix.** The ledger cancels unless the session's own task renews [its switch](../530-a-switch-for-one-session.md). So a task that is stuck on its disk counts as dead too. That entry has the cost.

**Test.** `a_gateway_that_freezes_loses_the_orders_that_it_had_kept_alive_and_no_others`, on real peers.
