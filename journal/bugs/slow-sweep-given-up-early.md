# A sweep that died on a slow network was given up with half its time left

**Found by** the outside check on starved cores (seeds 8 and 9, "sweeps are retried"), and by an independent test of the core (`core-sweep-is-contended-with-no-retry`). The [fix of KB19](panel-kb19-rival-sweeps-all-lose.md) caused it.

**How it showed.** 22 of 31 sweeps that were refused as `contended` had been tried too briefly, some for 1.4 s.

**Cause.** A sweep that has died pauses for twice its attempt's length, and one whose pause would end past its 3 s is refused at once. So one attempt of over 1 s was its last.

**Fix.** Part of `Rule::RivalsYield`. Such a sweep has one more attempt, at twice the fill deadline from its escrow, which is 4 s. By then the oldest rival's second attempt has its offers.

**Cost.** The loser of a slow contest keeps its escrow for 4 s and one attempt.

**Test.** `market` `sweeps::one_of_several_rival_sweeps_wins_on_any_link_that_a_lone_one_can_use` now also fails if a rival is given up within 2.76 s.

**Tried.** A last attempt at the end of the 3 s left no winner on links of 450 ms, and one after the full pause none at 410 ms. Both met the oldest one's second attempt.
