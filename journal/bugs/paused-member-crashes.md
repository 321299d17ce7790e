# A member that was paused again and again crashed

**Found by** the simulator, in a new test that all but stops every processor for half a minute.

**How it showed.** Members panicked with `attempt to subtract with overflow`. On real peers, eight were paused six times for 15 s, and ran for 2 to 20 ms in between. Two to four of them died in each of three runs.
A fresh seed, 68009242, met the same panic with no pause at all, beside members that delay their messages.

**Cause.** A member takes its least round trip of the last two windows of 15 s for the distance to its mates. It subtracts that from the mean round trip, on the belief that a least is never above a mean.
But the mean moves by samples, and the windows by time. After one slow sample in each of two windows, the least was 300 ms and the mean 71.

**Fix.** The distance is at most the mean. So two slow samples no longer make a group think itself so far apart, either. The same three runs then lost no peer.

**Cost.** None.

**Test.** `sim` `a_network_that_has_all_but_stood_still_comes_to_rest`, and `replica` `a_few_slow_samples_far_apart_make_no_distance_longer_than_its_round_trip`.
