# Close to capacity, a small fault has orders refused for as long as the load lasts

**Open.** [Entry 680](../680-what-is-left-of-an-overload.md) has the simulator's runs, [1251](../1251-a-valve.md) a try at a fix, and [1352](../1352-forty-machines-under-strain.md#what-stands-in-the-way) the same on forty machines.

[A valve that goes by load](../1780-a-valve-driven-by-load.md) lost about as many fills, and was not kept. In these scenes the hub's processors are full with no fault, and a fault adds work, so we doubt that any rule of admission can pass them.

**Test.** In the simulator's `drill::strain`, these are expected to fail: `known_issue_close_to_capacity_a_pause_costs_fills`, `known_issue_close_to_capacity_a_pause_in_each_group_costs_fills`, `known_issue_close_to_capacity_a_restart_costs_fills`, `known_issue_close_to_capacity_a_stall_costs_fills` and `known_issue_close_to_capacity_a_short_cut_costs_fills`.
