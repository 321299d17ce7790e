# Takers were refused for 2 s after groups resumed from a long pause

**Mostly fixed.** On real peers, an independent test still had orders refused that were sent within 100 ms of the last group's return.

**Found by** [a check of format 5](../460-the-release-on-forty-machines.md) on real peers, in three runs of three.

**How it showed.** Groups resumed in turn from a pause longer than their lease. When all ran again, iocs were still refused as `group_unreachable`. In the simulator that lasted 1.66 s.

**Cause.** The first groups to resume were too few to renew their leases, and so warned each other (T8). A warning could only lapse, after 2 s. They also asked the last group only every 400 ms, and probed its stream every 500 ms.

**Fix.** A group takes its warning back when its lease is renewed. It asks a silent group again, and probes its stream, as soon as it hears from it.
Warnings have no numbers, so the reader goes by their commits' heights. Otherwise a liar could end a new warning by repeating an old message.

**Cost.** One more message to each warned group. Format 5 ignores it, and lets the warning lapse. An order is still refused until its group has heard that the others are back, which [takes a round trip or two](takers-are-refused-after-a-healing.md).

**Test.** `sim` `groups_that_resume_in_turn_after_their_leases_have_ended_soon_trade`.
