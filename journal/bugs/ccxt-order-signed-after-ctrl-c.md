# A CCXT order was signed after Ctrl-C had ended its call

**Found by** a search for other ways of taking back.

**How it showed.** `KeyboardInterrupt` came while `create_order` was reading the best price. The program caught it, and the order was placed afterwards.

**Cause.** The sync class waited for a task on its own thread, and left that running.

**Fix.** It cancels the task, as the asyncio class does. What has been sent may still run.

**Test.** `test_an_order_that_ctrl_c_has_interrupted_is_not_signed_afterwards`.
