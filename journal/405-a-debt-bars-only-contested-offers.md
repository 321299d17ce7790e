# A debt bars a trader only from contested offers

## The problem

On 40 machines, at 480 sweeps a second, 67 of 634 sweeps with no rival were refused as `abort_budget` ([the run](trials/format-4/full-size.md)).

The guess was that their firms were charged for lost races. That did not repeat. In the ledger's made-up network, three runs of `sweep-rate=480` lost 3,663 races, and charged nothing at all.
Rivals with one home wait in line, and the losers hold nothing.

What does run up debts is stale sweeps that share a live offer. Each keeps the next waiting at their home, and then fails. One group is the home of nearly all sweeps, so a firm's debts in 59 markets add up there.
The generator had hidden this, by naming a standing offer only every 4 s. `--sweep-reuse-ms` now sets that. The 40 machines' own trace was not run again, so its cause is inferred.

## The choice

A stale sweep and one that is built to fail look alike ([131](131-rivals-meet-at-home.md)), so honest firms will have debts under any way of counting. The charge stays as it was, and the penalty is narrower (C6).
When a sweep gets in another claim's way, its offers become *contested*. A debtor is refused only if it wants such an offer, or would have to queue.

    cargo run --release -p harbourline-market --example load -- \
        seed=41,assets=60,traders=5000,rate=1000,seconds=8,resting=1000,sweep-rate=480,sweep-reuse-ms=0 4

| A debt bars | Lone sweeps refused | Sets of rivals with no winner | Lone sweep, p50 / p99 | Stale | Taker |
|---|---|---|---|---|---|
| Every sweep | 262 of 780 | 69 of 383 | 557 / 731 | 754 / 2,084 | 300 / 451 |
| Contested offers | 0 | 0 | 590 / 747 | 742 / 1,856 | 296 / 451 |

Times are made-up milliseconds, with commits of 80 ms and free processors.

| Other ways, not built | Why not |
|---|---|
| A debt for each market, or a larger allowance | A busier firm is refused all the same, only later. |
| Sweeps that fill pay the debt off | A sweep of two lots would buy the next siege. |
| A debtor may only be an offer's first claimant | A firm could not send its stale sweep again with the dead offer replaced. |

## The cost

A debtor can now tie up each offer once, where it could tie up none. Against quotes that change fast, that is worth about as much as a supply of new keys, which always cost little.
The market's shelter (C7) answers both. At its home a debtor's sweep takes no place in line, so it can keep nobody waiting there.

An offer at first stayed contested for as long as it was open. It now does [for 30 s](bugs/debtor-is-refused-an-old-contest.md).
