# A judge that skips no race

**Problem.** The test against an instant exchange left out every race with a match or a cross, sent only new orders, and silently let a gtc act several times.

**Choice.** Every race is judged, on its trades and its final book. Races now have sweeps, replacements, reductions, cancels, cancel-alls, switches and short partitions. One that no instant exchange explains is tried again with the fewest of three known issues. Each of those has an expected failure, and any other race fails the test.

| Known issue | What the judge then allows |
|---|---|
| A gtc that missed another acts in parts | In a race with a second claim, a gtc takes once for each claim, and once more. |
| An order falls between an offer and its replacement | The end and the placing are two steps. This shows in a fenced market too, with no fault. |
| A match pairs by price | In a race with a match, orders may rest across the book until the two best are paired. |

Of 2,000 races of new orders, 9 needed only the first, and 17 the third.

**What failed.** A plain search did not get through 400 races in ten minutes. It now drops a state once some order can no longer make its trades. Three early findings were the judge's own faults: it lost the order that a switch ends, did not count a replaced order's fills towards a reduction, and forgot that a refused replacement leaves its old order for a stop to end.

**Left.** Pairing a match in order of escrow makes it pass better, newer offers, which the audit forbids. The audit could allow that only where each offer passed is later than both orders of the trade. For that it needs the legs' times from the home's history. A trade's time gives the skew between the two clocks.

A second reader found that every new race is fenced, and that nothing limits how many an open bug excuses. So the old test, of markets with no delay, stays as `instant_with_no_delay`.
