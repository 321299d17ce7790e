# After a pause, a hub with no time to spare can stall for over a minute

**Open.** The simulator's drill of one paused member, close to capacity, had only [cost fills](fault-near-capacity-has-orders-refused.md). At `9b8c96b8` and `576ca60c` it fails in another way.

**How it shows.** The member wakes after 6 s, and the load ends 6 s later. The hub's commits then come 5 to 10 s apart. All 1,515 orders are answered in the end, and 378 takers get no fill.

| Seconds after the pause | 6 | 15 | 30 | 60 | 90 |
|---|---|---|---|---|---|
| Unanswered orders | 333 | 126 | 106 | 100 | 0 |
| The hub's height | 45 | 49 | 51 | 55 | 76 |

**Cause.** Not traced, and no change has been blamed. It may be old, and have been dealt to this seed by chance: [1780](../1780-a-valve-driven-by-load.md#close-to-capacity) saw the same with no valve, where all the work was other groups' messages. Our guess is that partners repeat their streams faster than the hub orders them ([1840](../1840-every-timeout-and-what-it-starts.md)). The drill does not stall with [`certificates-on-demand.patch`](../1641-certificates-on-demand.md), which may be chance too.

**Test.** `known_issue_close_to_capacity_a_pause_leaves_orders_unanswered_for_a_minute` is that drill, unchanged. Only the failure that it expects is new.
