# A watch of trades held one back, or gave one from before its call

**Fixed.** Found by a tester, on real peers, with `door8-python-watch-holds-back-a-trade`. The second was seen as a race in a test ([1330](../1330-python-on-the-core.md)).

**How it showed.** A watch from the cursor of a page by time gave nothing while the market was quiet, though a page from there had a trade. And a watch with no cursor could give a trade that the client's balance had already shown.

**Cause.** The last trade of a change was marked before the cursor dropped any, and Python waits for the mark. A watch with no cursor started by what had been published, which is up to 100 ms behind what has settled.

**Fix.** The mark goes on the last trade that is left. A watch with no cursor drops the trades that had settled by the height which the client had seen. Trades' times would not do, since another group's clock may date a later trade earlier. No trade falls between a watch and a later page, since a read publishes first.

**Cost.** None.

**Test.** `the_last_trade_that_a_cursor_leads_to_ends_its_sequence` and `test_a_watch_of_trades_starts_after_what_a_balance_has_shown`.
