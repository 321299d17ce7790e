# The rounds after a fault, again

A trace of each block showed these waits. [Entry 272](272-the-rounds-after-a-fault.md) has the earlier ones.

| What the trace showed | Now |
|---|---|
| A member whose link had broken was still waited for, since it had kept pace until then. | [It is not](bugs/dead-member-is-waited-for.md). |
| A slow slot stopped members from waiting for its holder, which made its next slots slow. With another member already demoted, rounds were decided five late for seconds. | Only late blocks end the waiting. |
| The spare was called a round trip after a member's own block, though rolling blocks come in step. | It is called about half a round trip after the second block. |
| A spare that had not seen its own demotion never rested, and so never woke. It fetched late, and 64 KiB at a time. | A first call wakes it in any state. |
| A waking spare voted at most three rounds ahead of its ledger. | While it has no slot, it votes at once. |
| Fills between sites counted as slow, so a group warned the others only after 500 ms. | Three round trips are left out. By itself that took the p99 under a pause from 754 ms to 677. |
| A member that dropped only seals was [never left](bugs/seal-dropper-is-never-left.md). | Brokers time the openings. |
| A member that gave no parts lost its slot and kept its routes, where every input waited a wave longer. | Its routes close. On real peers in one room, beside a control on the same busy cores, its p99 went from 1.54 and 1.57 times to 1.53 and 1.21. The table below is from before that. |

## Where it stands

A taker's p99 in simulated ms, over the first 6 s of the fault. `crates/sim/src/drill/sites.rs` prints them. Work takes no time there.

| | One member of the busiest group: one room | The same, three sites | One of every group, three sites |
|---|---|---|---|
| No fault | 76 | 421 | 419 |
| Is killed; paused; cut off | | | 437; 656; 648 |
| Signs twice | 73 | 543 | 643 |
| Censors | 95 | 507 | 762 |
| Delays | 80 | 461 | 684 |
| Forges | 82 | 507 | 645 |
| Replays; floods | 77; 74 | 420; 442 | |
| Gives no parts; false ones | 88; 89 | 449; 455 | |
| Drops seals | **161** | **1,274** | |

The aim was 1.5 times the first row. One liar meets it, unless it drops seals: each broker still loses its takers of the first second or two, and again each minute. A fault in every group at once misses it, at 1.5 to 1.8.

In single light runs on real peers at three sites, five lies in the busiest group gave a p99 of 545 to 719 ms, against about 445. One that trades and voids its own blocks gave 1,023, which was not traced. No taker was refused for a fault.

With one member of every group paused, a taker's p99 was 0.73 of `e491091`'s at `cef5ab49` on a quiet machine, in one run. It was 0.61 with that day's new window, and 0.55 and 0.61 in two light runs.

## One owner for finding faults

Each way of finding a fault was switched off in turn, with one member of every group paused, censoring or delaying, in three layouts and on one seed. Seeds differ by about a tenth.

| Without | Result |
|---|---|
| A group's warnings of its own member | The longest waits in one room rose by up to a third. Kept. |
| Closing a silent mate's route at once; its shorter ping; the alert after any fault | Each made some case a tenth or more worse. Kept. |
| A gateway's reports to its group | No clear change. Kept, since on slow machines warnings wait 500 ms, which this cannot show. |
| Suspecting a route that a stream has passed over; the shorter wait for mates | No change by itself. Without both, a censor's p99 over eight seeds went from 226 to 239, and the drill's own seed passed its limit. Kept. |
| Telling another group that its member does not answer | 226 to 238, which is within the noise. Deleted. |

So there are still four finders: attendance, pings, warnings and the brokers' timeouts. All report to one table. None of the others made up for a missing one, and the aim of one owner is not met.
