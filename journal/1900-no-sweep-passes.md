# No sweep passes an older offer

**Decided.** A sweep goes past no lots that are picked or marked, even for others at the same price ([D15](../docs/protocol/book.md#d15-waiting-for-a-sweep)). It waits or dies.

## The problem

[A sweep took the second offer at a price](bugs/sweep-passes-an-older-offer-at-its-price.md) while another sweep held the first, and that one then failed. [1510](1510-one-line-for-each-book.md) had left it so, since the cure refuses sweeps.

**No rule is both right and free.** Let two sweeps want one lot each, of two offers. If only one settles, it must have the first offer, whichever it is. Each can be failed by another book, and its certificate names its maker. So the second cannot be granted until the first has ended. A side therefore serves sweeps one after another wherever they use up an offer, and the only choice is who waits for that.

## The options

These are single runs in made-up time, with 1510's load. Some iocs of the hottest market are turned into sweeps of two markets, at the best prices. Over a third of those fail anyway, for funds or for size. Waits are p50/p99 in ms.

| A younger sweep | Sweeps, at 14 a second | Of 142, `contended` | Takers there | Sweeps, at 141 a second | Of 1,414, `contended` | Takers there |
|---|---|---|---|---|---|---|
| Passes, as before | 519/1,421 | 0 | 492/909 | 940/2,908 | 0 | 711/1,602 |
| **Dies, and tries again** | 2,157/4,362 | 20 | 427/825 | 3,157/4,742 | 786 | 473/1,148 |
| Waits for half its time, and then dies | 628/4,262 | 8 | 500/1,223 | 3,096/4,764 | 645 | 914/1,659 |

The first row is from the earlier runs. The last ([the patch](trials/younger-sweeps-wait.patch)) is kinder to sweeps, but plain takers queue behind them, and two sweeps in a ring lose half a second. It also adds a wait, where the second only deletes an exception from the book, the audit and the checker.

## What it costs

The second row. A sweep that names one offer in each leg is unchanged, and so is one that takes more of an offer which another has picked in part. The generator's sweeps are all of the first kind.

A leg that names several offers had the same fault at any price, and now has the same rule.
