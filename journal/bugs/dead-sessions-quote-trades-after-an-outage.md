# A dead session's quote traded after an outage

**Found by** an independent test of the session's switch, on real peers.

**How it showed.** A FIX gateway was killed, and a group was paused from 4 s to 17 s later. A bid that was placed 8 s after the session's switch was due bought its whole offer. The account's switch held in the same case.

**Cause.** The switch fired after a commit's inputs, and then waited behind claims as a cancel-all that had only just come.

**Fix.** It fires as the account's does: before the inputs, and one that a commit has no room for counts as fired. What waits behind earlier orders is a setting that is short enough to serve as a cancel.

**Cost.** See [entry 531](../531-when-a-sessions-switch-fires.md).

**Test.** `an_order_that_is_placed_after_it_was_due_gets_nothing` and `it_holds_though_more_are_due_than_a_commit_can_fire`. The two after them show that a short setting passes no earlier order.
