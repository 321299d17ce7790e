# Claims that need not wait: two designs, neither kept

**Problem.** Between sites a third to a half of all claims wait for a cross, a match or an arriving gtc (M6, M7). To halve a taker's p99, under about 0.5% may.

**Outcome.** Setting crossed lots aside removes most of that tail, but every form of it gave a wrong answer that waiting does not. So the rules stay as [290](290-who-may-go-before-a-claim-that-waits.md) left them. [345](345-the-border.md) later removed the waits in another way.

## Figures

They are from `load`, in made-up time, one run each. A cell has the share of takers that waited, and their p99 in ms. That includes a later match in which the order is the taker.

- A: `assets=12,rate=8000,seconds=20,seed=1 2 170`. Three trips take about 660 ms.
- B: `assets=60,rate=40000,seconds=8,seed=1 2 170`.
- C: `assets=60,rate=40000,seconds=8,seed=2 2 90`. Three trips take about 420 ms.

| | A | B | C |
|---|---|---|---|
| The present rules | 34%, 1,422 | 57%, 1,929 | 34%, 1,113 |
| Wait for a new gtc only if it outweighs the ladder and its group's open claims | 11%, 1,623 | 27%, 1,608 | 16%, 1,017 |
| That, and a divide | 19%, 1,652 | 31%, 1,729 | 20%, 1,078 |
| Set aside, and pass for any price within 0.1% | 0.15%, 732 | 0.35%, 801 | 0.19%, 492 |
| Pass lots that are bound, or younger than the longest round trip | 0.8%, 780 | 3.9%, 1,112 | 1.3%, 514 |
| The same by the shortest | 1.0%, 782 | 4.7%, 1,053 | 2.5%, 600 |
| By half of the shortest | 3.9%, 949 | 16%, 1,616 | 5.4%, 634 |
| Pass only lots that are bound | 6.8%, 1,110 | 20%, 1,636 | 8.4%, 672 |

The last five rows also have the quicker fill for an order that meets its owner's offer. Without that, an earlier form of the fourth row had p99s of 1,029, 1,091 and 682.

One wait holds up every claim of its market for a round trip, which is some hundreds in the busiest. So a few waits in a run already set the p99.

On 48 real peers at three sites, the fifth row took the taker's p99 from 793, 1,360 and 884 ms to 572, 565 and 568. The median went from 445 to 435.

## A divide

The home named a price in the middle of the book. A gtc beyond it always claimed, so that of two orders which cross, one would have claimed, and answered offers would never cross.

The price moves about a tick in a round trip, so the divide lagged. Up to 13% of quotes claimed, and claims missed each other on their way. Matches fell by only a quarter, and a quote's p99 about doubled.

## Setting aside

Ladders give exact sizes. A group works out how many of its best lots the other half crosses, and later claims go on without those. A match reserves just those lots, and their offers' ends wait for it.
It deletes the rule of clocks, the news of older orders' prices, and the choice of a match's legs by their times.

The forecast can be wrong: the crossing order may be taken, cancelled, post-only or the same owner's. A claim has then passed an offer that stays. Each try to rule that out failed:

| A claim may pass | What went wrong |
|---|---|
| Lots within 0.1% of the price that it pays | That only bounds the wrong answer. |
| Lots whose offer is younger than a round trip, so that its trader cannot have known of them | A client is as quick as a stream. On real peers with no fault, 10 and 18 of 50 iocs passed an ask whose answer they followed. One slow claim also stretches the measured trip. |
| Lots that are *bound*: the other group has set aside as many, with no shared owner and none post-only | The real peers' test passed. But 6 of 7,295 claims in made-up time passed an offer that no match then took. |

The last had at least three causes:

1. A better gtc came to rest and took the match. Having it claim again broke M6. Leaving it out of that match worked.
2. The other group called lots bound that an older claim in its line then took. Counting only what that claim must leave worked.
3. **Not fixed.** On 5 of 12 seeds, 3 to 204 of about 7,500 claims still pass. In most of those looked at, a claim passed an offer that another took in the same commit, often after both had waited.
   A claim that waits remembers the other half's size at each price. The guess is that later orders at that price are then taken for the older ones, which have gone. That was not traced.

## What to try next

- Have a waiting claim remember orders, and not sizes. Or let the other group's ladder name the very lots that it has bound.
- While cancels are local, no group can be sure of a cross before the other has heard of it. So a sound design waits in the first round trip of each cross, as the last row does.
  Only one group that orders both halves, or cancels that wait for the other stream, would remove that ([242](242-limits-of-priority.md)). This is reasoned.

## The code

| Patch in `trials` | State |
|---|---|
| `setting-aside.patch` | The last row, with its rules, auditor, checker and tests. Made on `bc43e7b3`, with `load`'s count of takers. Its test `crosses::between_sites_*` fails: on seeds 6 to 10 by wrong passes, and on seed 1 by its bound on waits. |
| `setting-aside-by-age.patch` | Adds the rule of age to an earlier state of that, for reading. |
| `divide.patch` | The third row, on the second, for reading. It has switches for experiments. |

`overtaking::in_a_busy_market_between_sites_no_claim_passes_an_offer_that_its_trader_could_know` holds the present rules to the same bar.
