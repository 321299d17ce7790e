# Sweeps that lost a contest were charged for harm that they never did

**Found by** the test `replay_contests`, which failed now and then on starved cores.

**How it showed.** Four firms sent rival sweeps. Where a fill took over 1 s, 7 of their 67 sweeps that had no rival were refused as `abort_budget`.

**Cause.** After 1 s rivals leave the line (C8), and queue behind the winner. The second counted as being in the third's way, though the winner held the whole offer. So it owed up to 10 s for each contest that it lost (C6).

**Fix.** Under `Rule::RivalsYield`, a sweep that stops queueing owes nothing if each offer that it queued on is gone or all reserved. One that held size, or kept others from free size, pays as before. In the same trace no sweep is charged now.

**Cost.** None was seen.

**Test.** `market` `traces::firms_that_lose_contests_on_slow_links_still_fill_their_lone_sweeps`.
