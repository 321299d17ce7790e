# Three limits of appeals and refusals that break no promise

**Found by** reading the manual's limits.

**Two appeals can overtake each other.** That might break the 10 s for a group that reaches a quorum. To overtake, one must gain a whole trip on the other, each time, and above mark 12 they get turns (P4).
Whole engines ran 500 such duels for each row, with every message's delay drawn anew. No run passed mark 10.

| A hop takes up to | 100 ms | 300 ms | 600 ms |
|---|---|---|---|
| The longest lock | 3.9 s | 5.6 s | 7.7 s |

That is a measure, and no proof. Whoever chooses each message's delay could keep a duel going until the turns. The test is `commit`'s `two_that_overtake_each_other_on_uneven_links_end_within_ten_seconds`.

**A sweep through an over-faulted group can settle in part.** That might break all-or-none. But every promise is void for the asset of such a group, which can keep what it has pledged whatever the protocol says. Each leg between sound groups still settles on both sides or on neither (F7).
That group can also [hold up sound groups' legs](kb5-retired-keys-forge-an-appeal.md), or [fill their storage](panel-handovers-fill-the-panel.md). Those are bugs, and are open.

**In an overload a refusal takes over a second.** The promise is 2 s, and the simulated surges take 1.95 s at the p99. An order waits that long so that [a failover refuses nobody](../372-a-window-that-answers-earn.md).

**[A second reader](../725-a-second-reading-of-proofs-and-changed-checks.md) agreed only about the refusal.** The other two stay open.

**A [second reading](../725-a-second-reading-of-proofs-and-changed-checks.md) disagreed** on the overtaking appeals and on all-or-none beside an over-faulted group. Both stay open, with no test.
