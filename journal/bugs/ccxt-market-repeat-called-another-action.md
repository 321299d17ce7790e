# CCXT called a market order's repeat another action

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** A market buy of 0.0175 had run as 0.017. After a relisting with steps of 0.0025, its repeat raised `DuplicateOrderId`, after which a bot may sign it anew.

**Cause.** The first try's amount was compared with the repeat's as the successor rounds it.

**Fix.** The repeat's amount is rounded by the first try's market for that comparison. A repeat that is below one of the successor's steps used to raise `InvalidOrder`. It now gets `MayHaveRun` if its client id is held, as in Python.

**Test.** `test_a_market_orders_repeat_is_rounded_as_its_first_try_was`.
