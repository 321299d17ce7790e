# One batch of checks for a wave

**Problem.** A member checked each input in the turn that brought it. A hub gets about four in a turn, so most were checked singly, at three times the cost in a batch.

| Option | Result |
|---|---|
| A timer | It held up fills, and [was deleted](280-no-waits-on-a-fills-path.md). |
| Check inside the replica, as the block is made | The replica would hold unchecked inputs, and have to report forgers. Not built. |
| **Hold inputs only while that cannot delay them** | Chosen. |

An urgent input in the queue has already called for the earliest block. Later ones wait unchecked until 2 ms before it is due, or a tick that might make it, or until there are 24.
At first they waited until the block itself. But partners follow a group's commit time, so a millisecond there costs a taker over four. The figures are of that first form.

**By itself**, as processor time over the control's, side by side on shared cores:

| Load | All peers | The hottest three |
|---|---|---|
| 4 assets, 2,500 a second, a beat of 30 ms | 1.00, 0.95, 1.00, 1.00, 0.97 | 1.00, 0.93, 1.00, 0.95, 1.00 |
| 4,000 a second, a beat of 80 ms | 0.93, 0.95, 0.96 | 0.93, 0.93, 0.96 |

A hub at the peak has three times as many inputs in a wave as the second row.

**What went wrong.** A spread group had just begun to carry inputs in every round, and the test for "might make a block" did not know. Held inputs then missed a round, 45 times in 200 seeds, and no test failed.
Such a group now holds nothing across a tick, and debug builds assert that no block leaves a held input behind without saying so (J7).

**Side effect.** `replay`'s table of stages counts the held time under *route*, not *queue*.

**Spare cores.** A batch of 24 is too small to share out, so it stays on the loop. `trials/checks-for-every-core.patch` gathers 24 for each thread. On four busy cores the loops took 0.95, 1.03 and 0.97 as long, and the p99 was worse in two of three. It is not in.
