# A CCXT order trades after its retry was refused

**It is open.**

**Found by** an independent test of the clients (`lead-ccxt-rejected-retry-then-trades`).

**How it shows.** A broker holds up a post-only bid, which raises `RequestTimeout`. The retry under the same `clientOrderId` would take, so it gets a final error. The ask then goes, and the first try arrives, rests and is filled.

**Cause.** A refusal keeps no client id, and CCXT's class does not remember that a try under that id is still unknown.

**A way to fix it.** Keep each unknown request by its client id. When a retry is refused, settle that request first, and raise `RequestTimeout` while it may still run. That would not cover a restarted program. Not tried yet.

**Test.** `clients/python/tests/test_ccxt_refused_retry.py` `test_an_order_whose_retry_was_refused_never_trades`, which is expected to fail.
