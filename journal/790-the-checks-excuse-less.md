# The checks excuse less

## Problem

A [second reading](725-a-second-reading-of-proofs-and-changed-checks.md) found checks that let more pass than at `d29a487`. Older excuses were wide too. In a run with faults some member nearly always has one, so the outside checker never judged reach or races there.
An independent judge also checked things that `harbourline-check` did not.

## Choice

The checker already fetched every commit, and kept only the admissions. It now keeps the messages, claims and ends too, and works out how much of each offer was free at each record. Keeping to accounts' histories was the other option, but those never show an abort, so they cannot say that an offer came back.

| Check | What passed | Now |
|---|---|---|
| A calm switch | A wait of 1 s, or of the slowest answer | Only until history shows its fence answered, and 50 ms more. The same holds for a session's, which had 4.5 s. |
| An end by a switch | Any, if a setting had been signed | One must have run, covered that offer, and been due. |
| A bar | Its own word that the order was live | The order had arrived, and had not closed. |
| One member's fault | It turned off reach, races, doubt and switches for all groups. | It turns off only the count of dead heats, whose routes go through that seat. |
| A whole group's fault | Refusals and lost races in any group | Only in its own markets. An aborted fill counts too. |
| A slow health reading | It excused itself. | Only if the harness's own probe of the cores and disk stalled meanwhile. |
| Priority | Any offer that no later claim proved free, or that once gave way | Every grant is judged, and so are older orders of its side and a match's price. |
| `private` for an old repeat | After 20 s | After that network's own retention. |
| The simulator's first lease | A client that reached no panel | Only one that may reach no more than half of the groups. |
| The ledger's judge of passing | It dated an order by its own claim. | By its receipt. |
| `replay_processes` | 1% of cancels left out | None, as at the release. That form raced: on four busy cores 26 cancels of 1,618 actions were left out, which is over 1% too. A cancel that meets its order's wait for room is now sent, as a real client's is. One of a refused order still fails the test. |
| Three times the best rate | Its check of recovery never ran. | That is an expected failure of its own, and the promised 2 s for a refusal is asserted. |

The new checks are that no order comes up short of what was free, lists of orders are whole, reasons and escrows are true, and every fill and action ends. Each fails on a doctored record, in the checker's `steps` tests.

The guess was that a member's fault would fail the stricter checks. It did not: 39 runs on real peers passed, most of them two or three at a time on four cores. One at a load of 200 on 32 cores failed them, and three older limits of 10 s too.

The first probe hashed 1 MB between sleeps, and saw no stall while three networks shared four cores. Commits there came 300 ms apart, and one fill aborted in one run of twelve, which failed it. The probe now spins for 15 ms, and reports getting under a third of a core.

One check lets more pass. J9 now ends a replacement that has lost its place as `contended`, with nothing placed, and that failed one run of six. The checker accepts it only if a fill still held the old offer, or it had waited 750 ms.

## Still excused

| Excuse | Why |
|---|---|
| The 10 s start afresh after a group's own outage | That is the promise: a group that is cut off ends its locks within 10 s of healing. The stronger one is [open by proof](bugs/record-kb16-cut-off-keeps-locks.md). Time before the outage counts, and a partner's outage excuses no lock. |
| A switch that waits for a fence which really is unanswered | [Two promises conflict](621-a-switch-and-the-orders-around-its-time.md). |
| Doubt, late switches and slow answers, while any whole group is out | They can wait for a fill with any group. |
| An offer that another fill holds, or that has no answer yet; a claim that queued | The first two are known issues. The third chose its offers when it queued. |
| A claim that takes an offer which gives way, ahead of an older order of its side | No match takes such an offer (O6). The audit excuses it too, though M6 has no such exception. |
| The simulator's stalls, racers' waits, wrong clocks and certificates | Unchanged since [681](681-the-simulator-excuses-only-outages.md). |
| Signing twice, if only an absent member heard the first | [A known issue](bugs/kb6-snapshot-signs-twice.md). |
| The audit, on censorship and open fills | History has no inputs, and a running network always has open fills. The checker now judges needless refusals and open fills. |

The checker's clients still use no streams, books or lists of trades, so it does not judge those.
