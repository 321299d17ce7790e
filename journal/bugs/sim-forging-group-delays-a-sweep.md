# A sweep's last attempt leaves no time for an appeal

**Open.** The trader's answer and escrow waited 11.7 s, against a limit of 10. No one attempt took over 3.2 s at its home.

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

**Why it is not fixed.** The ledger decides when to try again, and its rules were frozen. An earlier last attempt would have to be weighed against rival sweeps on slow links, which it is there to save.

**Test.** `market` `contests::known_issue_a_sweeps_last_attempt_leaves_no_time_for_an_appeal` is expected to fail, and needs no forger. The seed no longer shows it, since format 6's other changes moved its timing. It stays as a plain test.
