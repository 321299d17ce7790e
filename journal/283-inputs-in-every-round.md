# Inputs in every round of a spread group

**Problem.** A spread group's rounds run whether they carry inputs or not. Its beat can still grow past a round, when a host is busy or a partner is far, and inputs then skip rounds.
At sites 10, 40 and 80 ms apart, a group with 11 ms rounds had a beat of 38 ms, and its inputs waited 43.

**Tried.** Cap the gap between waves at a quarter of the round trip: `trials/inputs-in-every-round.patch`. A taker's p50/p99 in ms:

| Load | Without | With |
|---|---|---|
| Three sites, 48 peers, 12,000 a second, before masks and words | 776/1636, 724/1444, 728/1421 | 725/1753, 721/1739, 723/1925 |
| The same with masks and words | 446/793, 446/1360, 444/884 | 438/740, 445/1112, 436/1018 |
| Three sites, 600 a second, with fences, on a busy machine | 418/644 | 394/573 |
| Uneven sites, the same load, no fences | 460/894, 468/819 | 458/791, 443/1112 |

A cancel's median fell by about a tenth in the first row and the light ones. At uneven sites there were half as many commits again.

**Not kept.** Under load it gains 1 to 2% of the median, and nothing sure of the p99. That tail is of claims that wait for a match, so time it again once those are rare.

**Left open.** Uneven sites gain little from this or from words. One of the three groups there needs its member at the far site, and I did not trace the others' waits.
