# A stale claim under seal

**Problem.** A claim on an offer that is gone used to cost no commit, even through a broker that knew nothing of the offer, because the paying group's member refused it. Once takes were [sealed](135-sealed-orders.md)
the member could not read it, and each such claim cost up to six commits in two groups. The test of that cost had been loosened to match.

| Option, reasoned and not built | Why not |
|---|---|
| Leave named claims unsealed | A member could get ahead of them. |
| Put a hash of the offer on the seal | Anyone who knows the best offers can try each. Even a few bits tell them apart. |
| The member holds a claim, and asks its broker about recent dead offers | Every live take would pay a round trip. |
| The paying group tells every broker of each dead offer that is claimed | 240 frames for an offer that few may want. |

**Chosen.** A broker that has had a claim refused by the second line shows the proof to the other three brokers of its group. That is three lazy frames, sent only when commits have already been wasted.
The released test passes again as it was written. Its cost is not restored everywhere: the first sealed claim on a dead offer from each group still runs, where before sealing none did.
