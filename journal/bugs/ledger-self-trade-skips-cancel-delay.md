# A maker skipped the cancel delay by trading with itself

**Found by** an independent test of the ledger (`ledger-self-trade-skips-cancel-delay`).

**How it showed.** With a delay of 1,000 ms, a take of one lot of one's own offer cancelled all of it in 30 ms.

**Cause.** The delay knew only cancels, replacements and stops. A claim closes its owner's offers too.

**Fix.** `Rule::DelayedSelfTrades`. A claim that would close or reserve its owner's offers waits in the maker group until the delay has passed since its fill opened there. It holds nothing meanwhile, and is then planned anew.

**Cost.** Such an order is answered later by the delay. A match does not wait, since it holds other traders' offers. It meets an own cross only if the newer offer came to rest without claiming, as when the older one's price had yet to arrive.

**Test.** `market` `delays::a_maker_cannot_skip_the_delay_by_trading_with_itself`.

**Not chosen.** Serving the claim at once and closing the offer later. The claim would pass a live offer, a gtc would rest across its owner's, and the answer would list an offer that might still fill.
