# One key's reductions slowed a broker's other orders

**Fixed**, before its release.

**Found by** an independent test of [the fixes for taking back](../620-ends-that-come-before-their-order.md), on real peers.

**How it showed.** A key with one atom reduced orders that never came. Over a fifth of another trader's iocs took 1 to 2.5 s.

**Cause.** A broker takes the time to a request's first answer for its group's speed, and an early reduction's sender chooses that time.

**Fix.** Such an answer frees its room, and is not timed. Nor is a seal's answer, if a reduction could have got it.

**Test.** `a_reduction_that_waits_for_its_order_says_nothing_of_the_groups_speed`.
