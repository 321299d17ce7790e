# A group that came back from a stall was sent all its requests again

**Fixed.** Found in the simulator, by counting what the hub orders after a stall of 5 s. On forty machines it then ordered 3,000 to 4,700 copies of requests a second.

**Cause.** While the group was silent, each broker's inputs timed out and went by the next route, which was as silent. When it woke, its members answered their pings one by one. The first pong made the other two routes closed ones, so all that had gone by those went once more. In one run that made 3,860 copies, of which 2,040 came in the two seconds after the stall.

**Fix.** While the members on all three routes are down, and for one timeout after the first is back, a broker sends nothing again. That run now has 520 copies, nearly all from the moment at which the stall begins. The last taker is turned away 1.4 s after it, in place of 3.7.

**Cost.** If such a group did lose its inputs, they go again one timeout after its return, unless their clients have seen to that.

**Test.** `a_group_that_has_stalled_gets_no_copies_until_it_has_had_the_time_to_answer` in `peer`.
