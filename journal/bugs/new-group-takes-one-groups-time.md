# A new group with right clocks took the time of one group whose clocks are behind

**Partly fixed.** Found by reading [the port of a tester's script](../1450-the-earlier-testers-scripts.md#a-second-reading-of-the-ports), which had met it in two runs and then made its fault smaller.

**How it shows.** A network of two groups starts for the first time. All of EUR's clocks are 30 minutes behind, and BTC's are right. BTC's certified time is then 30 minutes behind too. With 8 minutes it is right. The script stopped there, so nobody saw how long that lasts or what it costs. By reading, the members go on bearing each other out, and offers and keys end that much late.

**Cause,** by reading. G5 has a member set its own clock aside only on the word of its own group, or of at least two others. `witnessed` in `replica/src/order/wall_clock.rs` waives that for a group that has no time yet, "since it has no orders to keep alive". But the time that it takes then stays, and governs the orders that come later. It takes the latest time that any group shows in its first 2 s, so one correct group in reach prevents this. Release 0.6.0 has the same code.

**Fix.** A new group needs a whole jury too. If it has heard some clocks and the network is large enough for one, it waits up to 30 s more. It then goes by its own.

**Cost.** In a network of two groups, a new group whose own clocks are all far ahead keeps that time, as [any did once](panel-kb18-group-time-thrown-ahead.md). It cannot tell the two cases apart, and the promises assume that a group's own clocks are right.

**Test.** `a_new_group_yields_only_to_a_whole_jury`, in `replica`. `known_issue_a_new_group_of_two_keeps_clocks_that_are_far_ahead` shows the cost, and is expected to fail.
