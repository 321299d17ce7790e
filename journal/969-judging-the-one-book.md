# Judging the one book

## The gate

From `load`, in made-up time between sites (`2 90`), with seeds 101 to 103. A cell has the least and the greatest of a taker's p99, in ms.
The two-asset load is `assets=2,traders=20000,rate=8000,seconds=10,resting=10000`. The other has 8 assets, 12,000 actions a second and 30,000 offers.

| Load | Two halves | One book | Ratio, by seed |
|---|---|---|---|
| 2 assets, no edits | 489 to 491 | 489 to 490 | 1.00 |
| 8 assets, no edits | 488 to 492 | 488 to 490 | 1.00 |
| 2 assets, the standard edits | 1,340 to 1,786 | 488 to 490 | 0.27 to 0.36 |
| 8 assets, the standard edits | 1,038 to 1,464 | 489 to 491 | 0.33 to 0.47 |
| 2 assets, every cancel an edit, of which 8% take | 1,495 to 2,004 | 489 to 491 | 0.24 to 0.33 |

In the last row the old path refused 66 to 72% of the edits that take as `contended`, and the new one none. Such an edit's p99 is 787 to 812 ms, or 1.6 to 1.7 times a taker's.

## The instant judge

It sees only what traders sent and were told, the trades, and the book at the end. It searches for one moment for each call, between its sending and its answer.
A race has 6 offers and 14 calls by 3 to 12 traders: orders of each kind, takes, edits, reductions, cancels and cancel-alls, of answered and unanswered orders. It has no sweep, switch or quote. Each race is audited too.

| Races | Only an edit that takes explains | Nothing explains |
|---|---|---|
| 18,000, at first | 210 | 29 |
| 100,000 fresh ones, from seed 1,000,000 | 1.26% | 10 |

Of the 29, 26 came from a rule that the design lacked. An order waited for the end of its owner's offer in its way, and meanwhile held others' lots. Such an order now waits only if that offer is held.
Two were the judge's fault: it did not count fills through an edit that was yet to be placed. In one, a reduction that overtook an edit shrank it, and was then refused.

So the aim of no other exception is missed, by one race in 10,000. They are seeds 1,006,605, 1,011,035, 1,014,455, 1,037,150, 1,043,947, 1,054,449, 1,054,479, 1,063,025, 1,087,550 and 1,095,798.
Four were read, and in the other six a plain order waits likewise. In three of the four, an edit that takes holds an offer, and an order of that offer's owner waits for it while it holds lots of its own. In 1,011,035 a reduction that shrank an edit was refused.

One guess was wrong in the judge's first form: that a cancel-all bars late orders and ends offers at one moment. It bars them when it is admitted (D13), and a refused order changes nothing.

## The simulator

These checks changed, for the one book alone.

- An offer may be picked after `Stopped`, until the stop is answered. The answer must list each such trade, and there must be one.
- A replacement may count what was picked, and not only what traded (D16). One that is not placed for want of a ruling may also count what its old order's claim holds.
- A bid that is answered as saved during an outage need not name the offers of its owner's that it later proves to have ended (D18).

It found three true answers that clients or promises could not bear.

| What | Cause |
|---|---|
| A client rejected a fok that completed with no trade | It had ended an own offer, and its fill then failed. |
| A client rejected a reduction to the size that had filled | The reduction was done in the commit in which the order's last fill settled. |
| A refused ioc had ended its owner's ask | Its group went alone, but the keeper had run it. |

After the first two were fixed, 12 of 2,000 fresh seeds (from 5,000) failed. In ten, no answer names an offer that an order has ended. They were not read, and may all be the third.
In 6,478 and 6,799 a sender reserves bids for a sweep in a market that it has halted or delisted. Of 500 of the ledger's random runs, one ends with its published book crossed (seed 408), for a cause that is not known.

The simulator had a fault of its own. It spent a whole match's proceeds for one of its legs, which the old rules' loads had not shown.
