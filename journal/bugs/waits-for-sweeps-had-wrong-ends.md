# Two waits for sweeps ended at the wrong time

**Fixed.**

**Found by** the outside checker, at `d4883830`: `run --assets 4 --one-liar --operators --delay-ms 25 --rate 8 --seed 71 --seconds 110`. Both are fixed. The checker was not changed.

**An order gave up too soon** ("sweeps hide nothing", 9 times). The five that it printed passed picks that were 2,023 to 2,188 ms old. The wait was a star's deadline (F8), which is 2.25 s only by default. That run drew `appeal_after_ms` equal to `fill_deadline_ms`, so the wait did not outlast the sweep's deadline, as D15 says. It is now at least 250 ms longer than that. Test: `a_pick_is_awaited_past_its_sweeps_deadline_however_soon_appeals_begin`.

**An edit waited too long** ("waits have causes", once). Two sweeps had picked its offer, and it fixed its wait by the later. That one failed, and the earlier lapsed but stayed open. The edit waited out the failed one's time, 0.7 s for nothing. It now also stops when the picks that are left lapse. Test: `an_edit_waits_no_longer_than_the_sweeps_that_are_left`.

**The rest came from an older checker.** That of `4fa88393` passes them on the same record, by rules that [its entry](../1030-checking-the-one-book-from-outside.md) lists.

- "Answers tell all", 13 times. In the two that were read, a fill in doubt held lots of the old offer. The answer named those as `reserved`, and placed nothing, as `in_doubt`. The older checker wanted them in `counted`, though they might yet have come back. D12 had left that answer out, and now has it.
- "Waits have causes", 3 times. An ioc and a fok waited for earlier edits. The third, a sweep, was not traced.
