# A watch sized an old order by its successor market's steps

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** An order that was older than kept history was reduced to 0.8 just before a relisting. A watch that was behind gave it as closed, with 0.5 filled of 0.4, and then ended it again.

**Cause.** The reduction's lots were turned into an amount by the market that now had the symbol.

**Fix.** All of an old order's sizes go by its own market.

**Test.** `test_a_watch_sizes_an_old_orders_reduction_by_its_own_market`.
