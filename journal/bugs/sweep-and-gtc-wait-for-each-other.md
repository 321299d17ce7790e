# A sweep on both sides of a market and a gtc wait for each other for two seconds

**Open.** It costs time. The seed shows no loss or wrong answer.

**Found by** the simulator, in seed 8113581, which has no fault.

**How it showed.** A racer waited 1,110 ms on a fast network. It stood in a line behind the sweep.

**Cause.** Two waits form a ring that nothing sees.

1. At 1,103 ms the base group admits a sweep that both buys and sells in one market. Later in the same commit it admits a gtc that sells 6 at 98, and claims on arrival.
2. The quote group grants the sweep's sale, which ties a bid at 102. The gtc's claim would pass that bid, so it waits for the tie (C7).
3. The sweep's purchases reach the base group's offers only once the quote group has funded them. So the gtc counts as older, and the sweep waits in the line for its claim to end (M7).

The base group says that it waits (`ClaimNews::Awaited`). But `awaited_in` sees only claims that stand in a line, and one that waits for a tie stands in none.
The sweep's fill reaches its deadline after 2,006 ms. Until then the later claims in its line wait too.

**Fix.** None yet. To serve the gtc at once would break C7, and to let every sweep pass an arriving gtc would break M7.
The sweep could die and be tried again (C5), once a claim that its other group awaits is waiting for its tie. That has not been built.
Replacements and matches hold up a line in the same way, and have not been checked for this ring.
