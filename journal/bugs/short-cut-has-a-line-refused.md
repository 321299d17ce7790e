# A short cut has takers refused

**Open.**

**Found by** the loads of [415](../415-how-long-a-match-heeds-a-claim.md). It is open.

**How it shows.** A busy group hears nothing for 1.5 s, and 357 of 2,169 takers fail. With 1.1 s none does.

**Cause.** The next probe and the repair take the rest of a fill's 2 s. The home also gives up the claims behind a late gtc's, since they would pass it.

**Tried.** [A longer deadline](../762-waits-that-were-tried.md) for all, and then [one for slow partners](../1530-slow-is-not-out-of-reach.md), with late fills failing alone. The test still fails. The cut, the wait for the next probe and a round trip can pass the 2 s after which a group is silent.

**Test.** Expected to fail: `market` `jams::known_issue_a_cut_of_a_second_and_a_half_has_takers_refused`.
