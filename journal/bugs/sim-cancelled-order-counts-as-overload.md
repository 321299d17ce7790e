# An order that is cancelled while it waits for room is reported as overload

**Open.** The order was never sent, as its outcome says.

**Found by** the simulator, in seed 8135273.

**How it showed.** A replacement "met overload: its group stalled with at most one faulty member". That group was committing about every 70 ms. Its market's other group was out.

**Cause**, in part. The replacement was still unsent after 15 ms, when its client was told to cancel it. It ended at once as `NotSent`, which fits `drop_wish_for` in the client.
The simulator counts every `NotSent` as turned away by brokers. A broker calls a group crowded for 500 ms once an order has waited 60 ms, and a burst of takes had come 450 ms before. That is the likely cause of the wait, but it has not been traced, so we do not know whether the client or the check is wrong.

**Fix.** None yet.

**Test.** `known_issue_an_order_that_is_cancelled_while_it_waits_for_room_meets_overload`. The seed fails at `05e49989`, [passed for a while](sim-seeds-that-wait-too-long.md) with no fix, and fails again since [rounds changed](../1061-vote-first.md): the same replacement, cancelled 15 ms after it was called for.

Since [the spare stands in](../1270-the-spare-stands-in.md) that seed passes again with no fix, **so this bug has no failing test**. For a few commits 9244758 failed in its place: an order was cancelled 4 ms after it was called for, and ended as `NotSent`, while its broker's group was cut off from the order's. A scene of that would not depend on a seed.

**Traced since.** The seed failed again with [the trial of keys](../1431-why-keys-are-not-in-format-7.md). With that one cancel left out, the replacement was admitted 96 ms after it was called for, and the seed passed. So no broker had refused it, and the check is wrong. That trial's patch has it pass over an unsent order that its own client cancelled within 250 ms.
