# An order that is cancelled while it waits for room is reported as overload

**No bug,** but in the simulator's check. The order was never sent, as its outcome says.

**Found by** the simulator, in seed 8135273.

**How it showed.** A replacement "met overload: its group stalled with at most one faulty member". That group was committing about every 70 ms. Its market's other group was out.

**Cause.** The replacement was still unsent after 15 ms, when its client was told to cancel it. It ended at once as `NotSent`, which fits `drop_wish_for` in the client.
The simulator counts every `NotSent` as turned away by brokers. A broker calls a group crowded for 500 ms once an order has waited 60 ms, and a burst of takes had come 450 ms before.

**The trace.** The seed came and went as other changes moved its timing, most lately with [the trial of keys](../1431-why-keys-are-not-in-format-7.md) and with the valve. We ran both with that one cancel left out. The replacement was admitted about 100 ms after it was called for, and the seed passed. So no broker had refused it, and the verdict hung only on a cancel that came while the client asked for room.

**Fix.** The check passes over an unsent order if its own client had cancelled it, and it had waited under 250 ms, which is the limit for a stall. One that waited longer, or was refused before its cancel, still fails.

**Test.** Seed 8135273, in `the_seeds_of_a_slow_racer_and_of_false_overloads_keep_every_promise`.
