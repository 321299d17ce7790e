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

**Other seeds**, both without a fault. In 8137657 the same ring held a racer for 1,075 ms.
Seed 8137205 ("0 racers filled, not 1") begins with the same pair of claims, though no `Awaited` is sent. The sweep's fill lasted 2,822 ms, and then its whole line was refused as `contended`, with the racers in it.

**Test.** In `market`, the expected failure `known_issue_a_sweep_of_both_sides_and_a_gtc_wait_for_each_other`. It takes 2,050 ms of ledger time with a gtc, and under 500 ms with an ioc.
