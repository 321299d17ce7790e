# Between distant sites, a sweep's groups outbid each other past 10 s

**Partly fixed.** On slower links than these, `known_issue_a_sweep_keeps_its_locks_too_long_if_a_hop_takes_650_ms` is expected to fail.

**Found by** an independent test of the core (`sweep-appeals-duel-between-sites`).

**How it showed.** The home of 12 sweeps was cut off, and their other three groups were a quorum. Offers stayed reserved for up to 10.2 s with round trips of 200 ms between peers, and for up to 32 s with 300 ms.

**Cause.** Participants appeal 500 ms apart, and bid again within 300 ms. A ballot needs two hops between groups from its Prepare to its Propose, each with a commit. At such distances a rival's next ballot came first.

**Fix.** `Rule::PatientRivals`. Every participant is on the panel, so it hears its rivals' Prepares. Of three or more, one that has promised a rival's ballot puts its own appeal off for 1.5 s, unless it has a proposal out. It never waits so past 3.5 s after the fill is late.
This changes only when a group bids, on which no safety rule depends.

The longest time for which offers were held after the cut, in 24 runs of the ledger's test with four groups:

| One hop, with its commit | 20 ms | 200 ms | 300 ms | 400 ms | 500 ms | 600 ms |
|---|---|---|---|---|---|---|
| Before | 4.2 s | 10.4 s | 12.6 s | 15.7 s | 25.7 s | 40.2 s |
| With the wait | 4.2 s | 6.1 s | 7.1 s | 8.2 s | 9.8 s | 17.8 s |

**Cost.** A rival that prepares and then fails, or reaches no quorum, delays the others by 1.5 s. An over-faulted one can delay them by 3.5 s.

**What is left.** A fill is late after up to 3 s. Its appeal, the Decided and the appeal of each pair with the cut-off group (F7) then take nine hops or more. So at 600 ms a hop 10 s is often passed.
The script now gives 6.9 s with round trips of 200 ms, 8.5 s with 300 ms, and 9.9 s with 400 ms.

**Tried.** Longer waits gained nothing at 500 ms, and made the longest run at 600 ms worse: 46 s, with 2 s a time for up to 10 s.

**Test.** `market` `sweeps::distant_groups_of_a_sweep_do_not_outbid_each_other_past_ten_seconds`.

**In format 5** [marks](../300-appeals-by-marks.md) have no owner, so the duel and the wait are gone. `a_sweeps_appeals_end_within_ten_seconds_if_each_hop_takes_600_ms` passes.
