# An offer that claims is not passed

**Problem.** An offer is wholly reserved while it claims, even for one lot, and book claims saw only free offers. From 2 to 42% of iocs paid 500 EUR over the best offer ([the bug](bugs/ioc-passes-offer-that-claims.md)).

**Reserving less** was not built. The claimant knows the other half only as it was a trip ago. Too small a claim costs a gtc a second fill, and 30% of takers are gtcs. The free remainder would also lie across the book at its own price.

**Waiting** was built (M7). The question is for whom. All figures are from the ledger alone in made-up time:

    cargo run -p harbourline-market --example load -- assets=12,rate=8000,seconds=20,seed=1 2 170

That is three sites, with seeds 1 to 3 and about 25,000 claims in each. A commit is 40 ms.

| A claim waits for | Claims that wait | Taker's p50, ms | p99, ms |
|---|---|---|---|
| Format 4: a cross, for 250 ms | 1,500 to 2,200 | 662 | 971 to 1,009 |
| Crosses, matches and replacements, but no new gtc | 2,400 to 3,400 | 663 | 1,121 to 1,214 |
| **Also an older gtc that the ladder cannot fill** | 7,900 to 8,400 | 678 | 1,214 to 1,294 |
| The same, if the ladder cannot fill half | 8,200 to 9,600 | 681 | 1,341 to 1,560 |
| Any gtc that came first and that it cannot fill, whatever the clocks say | 13,600 to 14,100 | 721 | 1,540 to 2,040 |
| Every older gtc, with no ladder | 16,800 to 17,900 | 773 | 1,386 to 1,718 |

The second row is cheaper, and each of its outcomes fits some order of the two unanswered orders. But a large gtc that takes one lot would be passed again, against O3. It is in `trials/no-wait-for-arrivals.patch`.
Small changes move a p99 by 200 ms, since the busiest market's lines feed on each other. Before the last fix below, the fourth row beat the third.

In one room at 40,000 a second, 4,389 claims waited with a ladder of 1 price, 2,495 with 4 and 2,081 with 8. An exact ladder of 16 doubled the number of ladders and gained nothing. Those are from before the rule of clocks.

## Rings

| Ring | Broken by |
|---|---|
| Two arrivals each stand behind a claim that waits for the other. | One group names the claims that it insists on. Letting the home always win had an ioc pay the far price past a replacement, so a replacement wins first. |
| A fok queues on an arrival, its tie shelters another arrival, and the first one's claim waits in line for that. | A book leg queues on no arrival. This gave the worst tails: a p99 of 1,327 to 2,103 ms over eight seeds became 1,214 to 1,845. |

## What it costs

| Load | Claims that wait | For commits, p50 / p99 | Taker, p50 / p99 ms | Refused as `contended` | Messages |
|---|---|---|---|---|---|
| One room, 60 assets, 40,000/s | 2.8% to 4.0% | 1 / 4 to 1 / 4 | 74 / 137 to 74 / 125 | 0 to 0 | +12% |
| Three sites, 12 assets, 8,000/s | 8% to 33% | 3 / 8 to 4 / 19 | 662 / 995 to 678 / 1,294 | 0 to 0 | +16% |
| Three sites, 60 assets, 40,000/s | 18% to 49% | 4 / 13 to 5 / 24 | 668 / 1,113 to 701 / 1,513 | 1 to 0 | +19% |
| Commits of 200 ms, trips of 50 to 250 ms, 40,000/s | 29% to 59% | 1 / 2 to 4 / 13 | 824 / 1,528 to 953 / 3,768 | 2 to **3,789** of 33,221 | +40% |

Each cell is before and after, with seed 1. "After" has the other changes of format 5 too. The ladders are most of the new messages, and add no extract.

**The last row refuses takers with no fault.** Its round trip is 800 ms, and its busiest market has over 2,000 claims a second. Three waits in a row pass the deadline. The refused gtcs then cross the book, and the next line waits for them.

Real peers, with three alternating pairs on a quiet machine, format 4 against `b9fb0234`, which lacks the fix of the second ring:

| Load | Taker's p50 / p99 before, ms | After | Cancel's p99 |
|---|---|---|---|
| One room, 9 assets, 5,000/s | 67/128, 66/116, 66/114 | 68/120, 66/120, 65/114 | |
| A hub, 4 assets, 16,000/s | 89/185, 87/174, 79/170 | 87/211, 82/195, 97/229 | 102–116 to 135–152 |
| Three sites, 12 assets, 8,000/s | 647/1,040, 646/1,011, 645/993 | 673/1,397, 676/1,333, 671/1,352 | 675–699 to 981–1,069 |

## For the speed work

Between sites, 64% of the time in line is behind an arrival, 29% behind a match and 7% behind a cross. Each wait is one or two trips, so it shrinks with them. Beyond that, all reasoned:

- **Only the first few claims need to wait,** as many as the hidden offer could serve. If those reserved their second choice meanwhile, the rest of the line could go on. Cancels would then wait only for them.
- A match at home costs a claim a whole round trip. A quote that knew the other half's price sooner would claim on arrival instead.
- A replacement that was placed at once, with the size that is certain, would leave no gap to wait for.
