# Piles: work that grows with what waits

**Problem.** An action counted as one unit (B1), but some looked at everything that their owner had under way. Outside tests found seven ways for one trader to stall a group, or to take its memory or room.

## Finding the rest

The ledger's test `piles` puts 2,048 actions of one kind in a commit, and as many of another up to seven commits later, for every pair of 23 kinds. It bounds each commit's steps and bytes, and the size of a checkpoint. Another trader must be able to requote, and the audit must pass.

A step is a look at a table. Debug builds count them in the tables' accessors, since a count in each known loop would find only known loops. A scan of a plain vector is not counted. So processor time was read once too, with piles of 8,000 and 22 of the kinds: the longest commit took 259 ms in a debug build.

| Piles of 4,000 | Most steps in a commit, before | The bound now |
|---|---|---|
| Reductions, replacements | 64 million | 1.2 million |
| Iocs, cancel-alls for another market | 64 million | The same |
| A chain across markets | 25 million | The same |
| Waiting transfers, cancels | 16 million | The same |
| A chain of waiting replacements | 12 million | The same |
| Iocs, cancel-alls | 6 million, and 30 MB of records | The same, and 6 MB |

It found [three more among claims](bugs/claims-search-ties-places-and-replacements.md). Reading found two, which have no test of their own: a read that waited for a fill listed its page in every commit unpaid, and a pending action's fate looked at every fill that held its offer.

## Choices

These were reasoned, and only the chosen ones were built.

| Room to wait | Verdict |
|---|---|
| A fixed share | Keys are cheap. Four accounts would fill it. |
| A share of what is left | A few dozen would. |
| **A fixed share, and the heaviest gives way** | It takes about 8,000 accounts to shut out a request of two actions. |

| Stops | Verdict |
|---|---|
| Cut their lists | Clients and the audit take a short list to be whole. |
| List only what no earlier stop has | A switch promises to list all fills under way. |
| Refuse those that end nothing new | One small order between two stops defeats it. |
| Wait while the owner's stops list too much | A partition would hold a cancel-all for as long as it lasts. |
| **Share the trades, and wait a commit for room** | The wait is that of an owner with offers, so no record or rule of the audit changes. |

## Wrong guesses

- An end that lacked room was first counted among those that wait for a claim. So it asked for no commit, and stops began after their fills had ended. A test of the lists showed it.
- The first fix for promised funds only heeded others' promises. Reading showed that a promise could grow past the balance, and starve the replacement that it was meant to protect.
- The first pairs had no claim that got nothing, and so missed the scan of arriving replacements, which stops at its first hit.

## Cost

`load -- assets=12,rate=8000,seconds=10,seed=1`, on one core of a busy machine, alternately, in µs an action. The noise is larger than any difference. It was taken before claims were charged for their looks.

| Before | 10.46 | 10.66 | 10.21 | 8.29 | 10.56 | 10.28 | 9.68 |
|---|---|---|---|---|---|---|---|
| After | 7.72 | 9.66 | 9.36 | 9.06 | 10.76 | 11.25 | 8.84 |

## What is left

All of this is from reading.

- Each commit looks a few times at every end that a claim holds up, and once at every waiting request, read and stop. Rooms bound those, but an order's first cancel always has room.
- 256 stops that cover the same trades each list them, so history grows by that factor, over many commits.
- A stop that waits for room has not begun. Until it does its owner's orders can trade, and a later setting replaces a switch of 0 ms. Only an owner's second stop in a commit can wait so.
- An offer's obstacles (C5), a market's own places (J9) and an account's remembered stops are still vectors that are scanned.
- [Other groups' messages](521-a-queue-for-streams.md) have no budget.
