# One member that dropped seals barred every taker of an honest broker

**Fixed.** Found by a tester on real peers, with `liars7-seal-dropper-bars-all-takers`.

**How it showed.** A member dropped sealed orders, and served all else. While a maker quoted through a broker whose route ended at that member, none of that broker's iocs ran. By reading, a member that dropped only cancels was never left either.

**Cause.** A broker timed only the oldest request of each group, and any answer by that route put its deadline off. Takers had a rule of their own, by which only other takers vouched for them, but it was looked at only once the deadline had passed.

**Fix.** A broker keeps one queue for each lane, which replaces the takers' own table. Answers in other lanes put a deadline off by at most 1.2 s, the wait that a broker allows before it has timed anything. If the route still answers others, only that lane is sent again.

A deadline for each lane with no such grace was rejected by reasoning. As an overload begins, the valve holds new orders back for up to 600 ms while cancels are answered, so every broker would send its orders twice just then.

Sixteen simulated surges, from 1,100 to 1,925 actions a second, did 33,633 actions with the fix and 33,651 without. A first form also kept a slow request that only other lanes had passed, where it used to be left to its client, and did 33,472.

**Cost.** A request that is alone in its lane and takes over 1.2 s longer than usual, such as a cancel in a market with a long delay, is now sent a second time on a busy route too. It always was on an idle one. The script's slowest ioc takes 1.5 s.

**Test.** `a_route_that_drops_one_kind_of_request_and_answers_the_rest_is_left`, for seals and for cancels.
