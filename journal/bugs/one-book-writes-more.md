# The one book writes more, and so carries less where bytes are the limit

**Open.**

**Found by** the simulator's tests of costs and of overload, when the one book became the only matching. It is open.

**How it shows.** The simulator's slow processors pay for each byte that they receive, and four times as much for each that they store. No cause but bytes counts there, so it says nothing of real hosts.

| | Format 6's matching | One book |
|---|---|---|
| Bytes of history for an action, quiet and busy | 3,616 and 1,575 | 4,554 and 2,210 |
| Bytes sent, likewise | 13,785 and 4,275 | 17,575 and 4,416 |
| Frames and syncs for an action, quiet | 30.9 and 4.1 | 37.4 and 5.2 |
| Actions a second with nobody refused | 700 | 500 |
| The least speed that carries the drills' load, in bytes a second | 290,000 | 340,000 |
| A cancel's p99 at half as much again as is carried | under 1 s | 1.4 s |

**Cause.** A keeper's `Ran` record repeats each entry in full, so that its books can be audited from its own history. It was 359 KB of about 1,370 KB, and the sender's `Entries` another 155 KB. And every cancel now waits for an exchange with the other group, which is overloaded too.

**Not tried.** `Ran` could name a keeper's own entries by their receipts.

**Tests.** These were changed. [A second reading](../1101-a-second-reading-of-the-cutover.md) put the old speeds back beside the new.

| In `sim` | Change |
|---|---|
| `costs` | Has the new figures. |
| `drill::strain` | Runs at 340,000. Its five expected failures still fail. |
| `surge` | Runs at 1,400,000 bytes a second in place of 1,000,000, with the same rates. A run at the old speed is expected to fail. |
| `surge::at_half_as_much_again_*` | Cancels may take 2 s. Their old limit of 1 s is expected to fail. |

Two expected failures of `surge` pass at the new speed. At the old one, that of too few fills still fails, and by more. But in three runs of other builds and rates, an order took 511 to 675 ms two seconds after a surge.

The expected failures at the old speeds are `known_issue_a_network_refuses_orders_at_a_load_that_format_6_carried`, `known_issue_600_actions_a_second_are_not_carried` and `known_issue_the_speed_that_carried_the_load_in_format_6_costs_fills`.
