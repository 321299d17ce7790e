# After a pause, a hub with no time to spare stalled for over a minute

**Fixed.** Found by the simulator's drill of one paused member, close to capacity. The pause [still costs fills](fault-near-capacity-has-orders-refused.md).

**How it showed.** The member wakes after 6 s, and the load ends 6 s later. The hub's commits then came 5 to 10 s apart, and 100 orders were unanswered a minute after the pause. With other delays on the links it was one run of eight.

**Cause.** The hub ordered copies. A stream whose acknowledgement is late goes by all three routes, and its ledger says its oldest messages again twice a second. Each member put every copy in its block, and sent that to its mates. Those copies came by the clock, so a longer round made a larger block, and that a longer round. [1980](../1980-a-late-group-orders-each-copy-once.md) has the trace.

**Fix.** A member holds a certificate until its next block has room, and drops it if the same has been ordered. In a busy group, a later route lets the earlier ones go first.

**Cost.** If the first route to a busy group fails without being closed, each message waits two more of its blocks, or four if the second has failed too.

**Tests.** `drill::strain::close_to_capacity_the_backlog_of_a_pause_ends_with_the_load` in the simulator. In `replica`, `r2_a_busy_group_orders_a_certificate_once_whichever_routes_bring_it` and `r2_a_backlog_of_many_blocks_is_ordered_little_more_than_once`.
