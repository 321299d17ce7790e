# A reduction waits for an order that its own client never sent

**Fixed.**

**Found by** the simulator, in seed 8133009.

**How it showed.** A reduction "waited 11822 ms for sound groups".

**Cause.** Between two outages, a client was given an order and a reduction of it. The order waited for room, but the reduction was sent.
The order ended as `NotSent` at 5,937 ms. The group admitted the reduction at 7,205 ms, and kept it until the order could no longer come (O17). At 19,021 ms it was refused as `nothing_to_replace`.

**Fix.** A reduction or replacement already took its order out of the line for room. It missed one that had not yet joined the line, as in the same turn. That one is now signed without waiting too.
Holding the reduction back instead would have made it wait for room, which nothing that takes back does.

**Cost.** The other orders of that request skip the client's line with it. A broker can still turn them away.

**Test.** `a_reduction_does_not_go_without_an_order_of_the_same_turn`. The seed passes.
