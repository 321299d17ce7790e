# Places have prices, and those who hold them are refused first

**Problem.** [560](560-refusing-what-feeds-a-jam.md) refused every crossing replacement once a place was 500 ms old. [One key could keep that so](bugs/one-key-has-others-edits-refused.md), with iocs that crossed nothing.

**Two changes.** A place now states its limit, so it holds up only what its order could take. No message could change, since groups of formats 5 and 6 talk. The limit goes as news of a fill that cannot exist, which format 5 ignores. And a backlog refuses only an owner that has a place already, until two owners have.

From `load` with `assets=2,traders=20000,rate=8000,seconds=10,resting=10000 2 90 1`, in made-up time, one seed. It has 16,885 replacements and 9,670 other takers.

| Owners that may have places in a backlog | Takers refused | Their p50 / p99, ms | Replacements refused |
|---|---|---|---|
| None, and no prices (before) | 0 | 1,294 / 2,455 | 1,813 |
| None | 0 | 1,288 / 2,267 | 1,795 |
| **2** | 0 | 1,284 / 2,333 | 1,778 |
| 4 | 0 | 1,280 / 2,280 | 1,731 |
| 8 | 852 | 1,572 / 3,436 | 2,189 |
| Any | 4,556 | 1,895 / 4,861 | 2,389 |
| None, and a place lasts 8 s in place of 1.5 | 4,057 | 1,603 / 3,815 | 2,648 |

**A wrong guess.** Prices were expected to end the jam. Honest replacements that cross do want each other's old offers, and each turn from one side to the other costs a trip. So some must be refused, and two keys that really trade can bring that about.

**Another.** Four was chosen first, on that one seed. It had a whole line refused in two of six seeds, and in one of six with 250 ms in place of 500. Two did so in none of eight:

| Sum of eight seeds | Takers refused, of 77,850 | Their p99, ms | Replacements refused |
|---|---|---|---|
| Before | 109 | 2,255 to 2,580 | 13,677 |
| Two, with the changes of [601](601-pairing-by-escrow.md) and [603](603-waits-that-cost-too-much.md) | 131 | 2,328 to 2,652 | 13,063 |

The first table's last row was the attempt to stop [places from lapsing](bugs/place-is-lost.md).

**Cost.** One more message for each place. The other group's members learn the order's limit a trip sooner.
