# A FIX cancel in a dead market holds up orders in sound ones

**Fixed.**

**Found by** an independent test of format 6.

**How it showed.** TIN's group was dead, and a desk pulled its TIN/EUR bids one by one. Its iocs in BTC/EUR then took 1.7 s, where format 5 took 20 ms.

**Cause.** A session held every later order of a group until a cancel there had run. Format 6 fenced every market, and a fence takes 2 s while the other group is down.

**Fix.** A cancel, a reduction or a mass cancel of one market can change only its own book and the free balance. So it holds up only orders in that book, and those that are not known to be funded without it. An order that it does hold is passed by funded ones in other markets after a second, as when a group has stalled.

**Test.** `an_end_holds_up_only_the_orders_of_its_market_and_those_that_may_need_its_funds`.
