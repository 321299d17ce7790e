# Watches of orders and balances could not be resumed

**Fixed.** A tester found it by reading the manual beside the calls.

**How it showed.** The manual said to resume any stream by passing `after`. `watch_orders` and `watch_balance` took no such argument, so what happened between two of them was not told. After an error, CCXT's `watch_orders` began again from the present.

**Cause.** A watch of orders follows several assets, so no one `sequence` says where it stands.

**Fix.** Each watched order has a `cursor`, with every asset's number and a place within a change. An error has one as `resume`, and CCXT goes on from that. `watch_balance` takes a balance's `sequence`.

**Cost.** A cursor has about ten bytes for each asset that the watch follows.

**Test.** Python's `test_watches_of_orders_and_balances_resume`, which starts a new watch for each update.
