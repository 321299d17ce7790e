# A reduction waits for an order that its own client never sent

**Open.** It costs time. The answer is right.

**Found by** the simulator, in seed 8133009.

**How it showed.** A reduction "waited 11822 ms for sound groups".

**Cause.** Between two outages, a client was given an order and a reduction of it. The order waited for room, but the reduction was sent.
The order ended as `NotSent` at 5,937 ms. The group admitted the reduction at 7,205 ms, and kept it until the order could no longer come (O17). At 19,021 ms it was refused as `nothing_to_replace`.

**Fix.** None yet. The client could hold a reduction while its order waits for room. That has not been built.

**Test.** Only the seed.
