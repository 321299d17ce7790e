# A statement from a time left out half of a later trade

**Fixed.** Found by a tester, on real peers, with `record8-statement-since-skips-a-trade`.

**How it showed.** With one group's clocks 1.8 s ahead, a statement from just before a trade's time had what was bought and not what was paid. It called itself complete, and verified.

**Cause.** The walk stopped at the first commit from before the start. But a trade is dated by one group's clock, and can settle in the other's earlier commit.

**Fix.** The walk goes back by the watermark's leads, as lists of trades do, and starts at the first commit that is late enough or settles a trade that is.

**Cost.** One more read for each asset. A statement can start with a few rows from before its time, since its commits must have no gap.

**Test.** `a_statement_has_a_trade_that_is_dated_after_its_start_and_settled_before`.
