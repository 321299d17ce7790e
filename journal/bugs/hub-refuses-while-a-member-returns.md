# At the peak, a hub refused takers while a member came back

**Open.**

**Found by** one run on 40 two-core machines. **It is open.** The simulator [shows it close to capacity](../680-what-is-left-of-an-overload.md), in `known_issue_close_to_capacity_a_restart_costs_fills`.

**How it showed.** A member of the busiest group lost power at about second 17. That refused nobody, and the median wait was back at 219 ms two seconds later.
From second 21, about when it started again, waits grew to 1.1 s. In seconds 26 to 33, 1,142 takers were refused as overloaded. All were answered, and the audit passed.

**Suspects.** The spare is on no route, so two members carry the work of three until the third has caught up. They also serve it a checkpoint and the log.
A run with no fault had a median of 600 ms in seconds 18 to 21, so those hosts had little to spare.

**Tried.** On one machine at 6,000 actions a second, a member was killed for 10 s, twice. It caught up in 3 s. Meanwhile the other two used 130 to 225 ms of processor a second each, against 155 to 225 before.
So serving it did not show as a cost there, and nobody was refused.
