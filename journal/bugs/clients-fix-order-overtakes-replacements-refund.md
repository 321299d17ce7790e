# A FIX order overtook what a replacement saved

**Found by** an independent test of the clients (`clients-fix-order-overtakes-replacements-refund`).

**How it showed.** With 100,000 EUR, a bid was amended to 90,000 and bought at 50,000. The next order, for 40,000, was rejected for want of funds.

**Cause.** The [fix for iocs](fix-order-runs-before-ioc-ends.md) left replacements out. Each counts as short when all of a maker's funds are in quotes, so they would have run one at a time.

**Fix.** An order that is short waits for an earlier replacement that buys. A replacement [costs only what it adds](fix-invested-maker-falls-behind.md).

**Cost.** A maker with no free funds that raises its bids has them replaced one at a time.

**Test.** `fix` `only_an_order_that_needs_more_funds_waits_for_what_a_replacement_may_save`.
