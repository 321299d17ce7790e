# Seals in a block

**Problem.** A block held 256 seals, which bounded the work that must run at once (B1) and the cost of new sealers. At least 44% of the standard load is sealed, so the busiest group orders over 7,000 seals a second at the peak.
Three blocks in each round of 80 to 110 ms hold 7,000 to 9,600, and that only if the members' shares are even.

| Option, all reasoned | Verdict |
|---|---|
| Bound the work by what a seal declares | A seal of one slot may hide a sweep of 256 units, and format 6's clients would not declare it. |
| 4,096 | A block's bytes run out first: 512 KiB by default, and a seal takes about 480. A liar could use all of it. |
| **1,024** | Chosen. It is about what those bytes hold, and allows 28,000 seals a second in rounds of 110 ms. |

**The price.** A lying member can make a commit run four times as much sealed work as before: 262,144 units, if every seal holds a sweep. That commit was not timed.

**It was not timed by itself.** On 40 machines it came with [cheaper sealers](1050-what-a-new-sealer-costs.md).
