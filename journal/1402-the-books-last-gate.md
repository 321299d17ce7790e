# The book's last gate

These are fresh seeds, on code with [the wait for a holder](1400-waiting-for-a-holder.md). The aim was 20,000 of the simulator's, and five cores gave 9,800.

| Run | Code | Count | Failed |
|---|---|---|---|
| Races, from 10,000,000 | `37e06f76` | 100,000 | [3](bugs/edit-holds-behind-a-waiting-order.md) |
| All faults, from 32,000,000 | `efffe3dc`, with [the audit's fix](bugs/audit-fails-an-edit-that-was-given-up.md) | 1,500 | None |
| All faults, from 33,000,000 | `b0c4d94c` | 2,700 | None |
| `--only liars,replace`, from 34,000,000 | `b0c4d94c` | 2,800 | 1 |
| The same between sites, from 35,000,000 | `b0c4d94c`, patched | 2,800 | 131 |

**Seed 34000824** has a take refused as `group_unreachable` at 1.3 s, with a liar that censors or delays in every group and two handovers under way. The sender had refused two fills for that reason, which put the book down. No order waits in that run, and `eb72b81e` fails it too. It looks like [seed 9300874](bugs/sim-seeds-that-wait-too-long.md), and was traced no further.

**Between sites.** No seed draws sites, so a patch that was not kept set `Plan::distance` to 40 ms between seats 0, 1 and 2, with the spare beside seat 0. The checks' limits of time take no account of that distance. A seed stops at its first failed check, so these 131 had no later ones.

| Failure | Seeds |
|---|---|
| A racer waited 0.8 to 2.2 s. That check is meant only for trips of under 8 ms. | 106 |
| A group stalled for 251 to 341 ms, against a limit of 250. | 20 |
| An order was refused as `group_unreachable`, with at most one faulty member in its groups: 35000171, 35000892, 35002597. | 3 |
| An order was not sent, as in an overload, around a handover with liars: 35000632, 35000733. | 2 |

The last two rows were not traced. No seed failed a check of money, priority or a true answer, or the audit.
