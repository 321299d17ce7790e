# A read of an old order outlasts its timeout

**Open.** A tester saw it once, and kept no script.

**How it showed.** Python's `fetch_order`, of an order that was 26 minutes old, took 14.5 s with `timeout=3`.

**Cause,** by reading. `find` in `calls/src/lives.rs` walks the account's history. Each read has the timeout, and the walk has none. No fix was tried.

**Test.** None.
