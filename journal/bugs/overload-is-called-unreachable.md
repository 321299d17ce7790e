# In an overload most orders were refused as `group_unreachable`

**Partly fixed.**

**Found by** [a surge on real peers](../1032-which-old-bugs-the-one-book-ends.md), which had about 70% of its orders refused so for seconds on end, and for up to 10 s afterwards. Four runs on 40 machines still had 5,900 to 7,700 of 58,000 takers refused so, with [the valve](../1251-a-valve.md).

**Cause.** We first blamed late claims and short fills, which put all of a sender's books down. A count showed that they mostly kept books down. What put them down was F6: one message of 2 s made a group out of reach, however steadily it was acknowledging.

**Fix.** [A slow group is behind, and not out of reach.](../1530-slow-is-not-out-of-reach.md) Its new takers are told `overloaded`, its books stay up, and a late fill fails alone. In twelve simulated overloads such refusals fell from 13,990 to 172.

**Cost.** The longest lock of a plain overload rose from 4.5 to 6.8 s, since slow fills now get the time to settle.

**What is left.** A hub that is so loaded that it says nothing for 2 s is still out of reach, and `overloaded` comes after signing. The surge has not been repeated on real peers.

**Tests.** `market` `lateness`, and `sim` `drill::lateness::an_overload_puts_no_book_down_and_starts_no_appeal`. That test also had a hub at a quarter of its speed, on one seed, which failed once the book had its line. Of eight seeds, four put one to five books down and appeal 6 to 133 fills, with locks of at most 6.4 s. So that seed had passed by luck. The scene is now `known_issue_a_hub_at_a_quarter_of_its_speed_is_taken_for_absent`, on six seeds, and still fails in earnest if a lock lasts 10 s.
