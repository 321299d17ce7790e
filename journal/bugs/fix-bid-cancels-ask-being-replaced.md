# fix-bid-cancels-ask-being-replaced: a maker that moved its quotes lost one side

**Who found it.** An independent test of the FIX gateway.

**How it showed.** After "replace the ask 60,000 by 61,000, then bid 60,500", the bid cancelled the old ask as a self-trade and the replacement was
rejected, in 10 of 10 rounds.

**Cause.** Only a post-only order waited for an own offer that was on its way out. That is right for a cancel, but a replacement needs its old order
alive.

**Fix.** Any order that crosses the old price of an earlier replacement waits for its answer.

**Cost.** That order waits one round trip and the market's delay.

**Test.** Two rows of `an_order_waits_for_another_group_only_if_that_could_change_what_it_does`.
