# Carried requests and guessed headers: not built

## The idea

A member could sign a header with its vote, on the guess that the round commits as it voted. That saves a hop, but not for a round with seals, whose keys come with the others' votes.
If a round's requests were *carried* to the next commit, every round could be guessed. A taker would then save a hop in its second and third commits.

## The trial

[`carried-requests.patch`](trials/carried-requests.patch) has the timing and none of the safety. It takes a member's own vote for the decision, so it also leaves out the second ledger that real guesses need. It shows the most that they could gain.

12 peers at three sites 80 ms apart took 500 actions a second for 10 s. These are unoptimised builds on a shared machine, with masks and without words. Arms alternated on three seeds, and every audit passed.

| | Taker's p50/p99, ms | Cancel's p50 |
|---|---|---|
| As it is | 472/797, 478/744, 484/684 | 212, 224, 217 |
| Guesses alone (`HL_TRIAL=g`) | 464/584, 466/662, 468/685 | 212, 218, 215 |
| Guesses, and carried requests (`HL_TRIAL=cg`) | 393/553, 395/618, 397/535 | 218, 240, 226 |

So the gain is the two hops that were expected, 0.83 of the median. Each run had 700 takers, which is too few to trust a p99.

## Why it is not in

- It needs a copy of the ledger that executes every commit a second time. An earlier probe with that copy took 3 to 19% more processor time, and lost badly on a starved host.
- A guess can be wrong with no liar, so honest keys would sign headers that never commit. Such signatures need a domain of their own, which changes every certificate and every client.
- Those are the mechanisms that format 5 has just removed, with the bug that they caused.

It was not timed at the peak, or together with words. It remains the largest known gain between sites.

[Entry 350](350-signing-with-the-vote-again.md) has since built it.
