# A sweep's last attempt leaves no time for an appeal

**Partly fixed:** on quick links, and not on slow ones. The trader's answer and escrow waited 11.7 s, against a limit of 10. No one attempt took over 3.2 s at its home.

**Found by** the simulator, at seed 7111086, in [20,000 fresh ones](../463-the-last-seeds.md). One of the sweep's four groups forges with all its keys.

| Time, in ms | At the sweep's home |
|---|---|
| 2,013 | It is escrowed, and meets rivals. |
| 6,205 | An attempt ends as contended, at an age of 4.2 s. |
| 10,522 | The last attempt opens, at an age of 8.5 s. |
| 13,504 | It is still undecided, and the home appeals. |
| 13,699 | The panel commits it. |

**Cause.** A sweep that may have ceded to a rival gets a last attempt at 17/4 fill deadlines, which is 8.5 s (`retry_at`, `ceding_ages`). That leaves 1.5 s, and an attempt that goes to the panel takes over 3. By reading, it needs no forger: a participant that falls silent in that attempt would do the same.

Group 2 aborted its pair with the forger in that fill, as the [limits](../../docs/protocol/fills.md#limits) allow of an over-faulted participant.

**Fix.** Late attempts are there for slow links, but a sweep got them whenever one attempt had been slow, for whatever cause. Each stream now keeps its quickest acknowledgement of the last 10 s. If that is under 400 ms for all of a sweep's groups, its last attempt starts by 3.6 s, and it never cedes.

**Tried, and left.** An estimate that rose by an eighth with each slow answer. Four hitches in a row took it past 400 ms, in 1 of 188 runs.

**Cost.** On quick links, a sweep that faults have held up for 3.6 s is refused, where it might have filled later.

**What is open.** On slow links two promises meet. With hops of 550 ms, an attempt that goes to the panel takes 3 s and three round trips, or 6.3 s. So it must start by 3.7 s. But rivals there [need attempts up to 8.5 s](../406-the-oldest-rival-gets-an-attempt-to-itself.md) for one to win, and nobody knows beforehand whether a group will fail. Each single attempt still ends within 10 s, and a cancel ends the wait between two.

**Tried on slow links.** With every sweep's last attempt starting by 3.6 s, the expected failure passed in all 2,000 seeds. But rivals then all lost with no fault at all, in `one_of_many_rivals_wins_on_the_slowest_links` and `one_of_several_rivals_wins_though_timers_are_late`. That is the worse bug.

**Test.** In `market`'s `contests`, `on_quick_links_a_sweeps_last_attempt_leaves_time_for_an_appeal`. `known_issue_a_sweeps_last_attempt_leaves_no_time_for_an_appeal` has slow links, and is expected to fail.
