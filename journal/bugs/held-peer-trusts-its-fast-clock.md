# A peer that waited for its members trusted its fast clock

**Fixed.** [The wait](../746-what-a-peer-must-learn-at-its-start.md) caused it.

**Found by** an independent test of that fix.

**How it showed.** Two hosts were rebuilt in turn, with no roster file and clocks a year fast, while one peer of another group was paused. Their group's time leapt a year, for good.

**Cause.** A member with no time waits 2 s for other clocks. Those passed while it was kept from all peers.

**Fix.** The 2 s begin when it may link.

**Test.** `a_wiped_member_waits_for_other_clocks_from_when_it_can_hear_them`.
