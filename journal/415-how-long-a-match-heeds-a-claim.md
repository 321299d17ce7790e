# How long a match heeds a claim

**Problem.** A match leaves out an order that is later than a waiting claim, but did so for only 1 s ([290](290-who-may-go-before-a-claim-that-waits.md)).
On real peers, after a cut of 1.15 s between two groups, a later replacement had the ioc's lot in 5 of 5 tries.

**A wrong guess.** The expected failure was taken to be that case. It is a ring, and fails with or without the fix below. The plain case had no test.

## Options

Each row sums 8 seeds of 12 s in made-up time, in one market. Every 4 s one group hears nothing for 1.1 or 1.5 s. A hop takes 100 ms.
A cell has the orders refused as contended, aborted or unreachable. In brackets are the pairs that the limit of 1 s let a match plan before a claim.

| Actions a second, cut | Always 1 s | Always 3.5 s | **3.5 s where no ring can be** |
|---|---|---|---|
| 300, 1.1 s | 0 (0) | 0 | 0 (0) |
| 300, 1.5 s | 1,138 (5) | 1,138 | 1,138 (1) |
| 2,000, 1.1 s | 191 (0) | 191 | 191 (0) |
| 2,000, 1.5 s | 7,994 (0) | 7,994 | 7,994 (0) |
| 8,000, 1.1 s | 8,842 (385) | 17,849 | 8,842 (385) |
| 8,000, 1.5 s | 31,635 (11) | 34,246 | 31,635 (11) |

With no limit, lines stand until they are refused (C10). That is no fix: the claim then gets nothing, and the later order still has the offer.

**Chosen.** The group that serves a match heeds its own claims for as long as they can last, unless they could be waiting for that match. They could if:

- it has a line itself, in which an order may stand that the claim waits for (M7);
- it has over 64 claims, or over 64 offers that cross, since it then cannot tell each claim which orders are older (M6).

A sweep keeps the 1 s, since it may have had its grant and wait in a third group. The real peers' ioc now fills in 5 of 5 tries. No message or commit is added.

The third column also extended the time for claims in the serving group's own line. That saved no pair in these runs, and no test was found that needs it, so it was left out. `trials/heeding-claims.patch` has it, with the counts.

## In a ring the later order must go first

The asks' group gets an ask at 100, and then moves an ask from 140 to 95. Meanwhile the bids' group gets an ioc to buy up to 160, and then moves a bid from 96 to 100.
An end waits only for a bounded time, and a message can take longer. So let both old offers close before the other group's claim comes.

1. The ioc did not get the ask at 140. So it comes after the new ask.
2. The new ask did not get the bid at 96. So it comes after the new bid.

So in every order that an instant exchange could have had, the new bid is before the ioc, though it was received later. A ledger can avoid that only by refusing a claim, or by letting one fall between an offer and its replacement.
This one gives the trades of that order: the bid has the ask at 100, and the ioc pays 95 and 150. Real peers gave the same, with answers that fit the balances and the audit.

## Left, with no proof

A claim that has waited 1 s can also be passed where there is no ring:

- both lines wait, for unrelated causes;
- it claims the offers of the group that is not the market's home, and waits there for ties or room;
- it is a sweep, or there are over 64 claims or crossing offers.

A line that waits for a cross also lets a match through at once, if that would otherwise trade nothing.
In each case the claim has no answer yet, so the later order takes effect first, and each answer states its own trades.
To tell these from a ring, each group would need the other's waits as they are, and not as they were a trip ago. [One group that orders both halves](242-limits-of-priority.md) has none of these cases.
