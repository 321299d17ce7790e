# A step in a group's own latency is taken for load

**Open.** Found by a tester on real peers, in three runs of three, on the valve just before it was merged.

**How it shows.** At 60 actions a second, a group's members get 100 ms further apart. Of about 135 orders in the next 6 s, 25, 97 and 64 were refused as `overloaded`, and then none. The program before the valve refused none, in one run.

**Cause,** by reading. The new round trip counts as queueing until its least value has been learnt again. The valve takes a wait for calm only once it has shed half of the load.

**Tried.** Counting queueing only as far as round trips also fall from one sample to the next. In the simulator a step of 50 ms at 1,000 takers a second then had 41 or 60 refused either way, and none with the valve held open. Steps of 100 and 150 ms had some refused even so, by the windows alone. A member's own processor time would tell the two apart, but the core does not see it.

[A valve that goes by load](../1780-a-valve-driven-by-load.md) does see that time. With it no member spoke of load and no broker refused anyone, yet 15 takers were told `overloaded` 0.5 to 1.3 s after the step. So there is a second cause, perhaps the ledger's rule for a partner that is behind (F6).

**Test.** `known_issue_a_step_in_a_groups_distances_has_orders_refused`, with a step of 100 ms. One of 50 no longer shows it, since a change of pacing that mended nothing.
