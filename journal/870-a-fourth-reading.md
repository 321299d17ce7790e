# A fourth reading of verdicts and changed checks

Someone who wrote none of the changes from `51f5a3fb` to `ff20f75a` read their diffs. Nothing was built or run. [815](815-a-third-reading.md) has the reading before.

## Called no bug

| Case | Agreed? |
|---|---|
| [A slow denial](bugs/two-leads-that-are-no-bugs.md) | Yes, on its argument. The silent broker may be the honest one. |
| Fees for a closed reserve | Yes. Transfers and new orders are refused, and older orders pay what they signed. |
| Removing a kept place from a line | Nothing shows a bug, and an assertion now watches. |
| [No regression after a surge](bugs/market-stays-contended-after-a-surge.md) | **Not shown.** Runs on their own cores do not explain failures on a busy machine. |

## Loosened

| Check | What it now accepts | What it needs |
|---|---|---|
| The command line's `room` | A true repeat may say `pruned`. That is a recorded cost, within the promise, but nothing confirms the pruning. | Demand `repeat` before pruning, and afterwards with every term given. |
| The checker's `guards` | A slow or unanswered fence gets 2 s, where it got 1. Trouble in that second allows 4.5 s. This is right by J7. | Doctored records either side of 2 s. |
| The copy of `record5-check` | Even `--strict` passes K14, K62 and K64. | Undo it. Known issues still break promises. |
| Its judge | Reductions of unanswered orders, `cancelled_first` by a reduction, `duplicate` for a retry's id, and switches that stop single markets or count from their due time. | Report these five exceptions with any pass. They are narrow, and two checks were added. |

## Copies whose scenes changed

Each should be seen to fail on the program that had its bug.

- `order-one-wrong-witness-sets-the-time` first lets the groups meet with right clocks. That may remove its trigger.
- `ledger-delayed-cancel-all-miscounts` has new timing, which also differs from its control's.
- `python-pass-ends-by-wrong-group` starts every clock behind, and mends one group's.

## As strict, or stricter

- The three FIX tests that expect Replaced. They pin [the new reports](830-a-change-that-leaves-nothing.md) exactly, with nothing left on offer. A rejection is still demanded when another cancel came first.
- The successors of two expected failures, for FIX and the ring. The ring keeps its 500 ms.
- The tests of candles and outbidding.
- The copies for upgrades, and the cancelled order in overload. That of the double transfer changes only its control.
- The two copies for panels. They turn off the gap between handovers, so they do not test the default.

`promises.md`, the simulator's checks and the audit are unchanged.
