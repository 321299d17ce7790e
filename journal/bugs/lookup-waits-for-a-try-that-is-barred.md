# A look-up by client id waits for a try that its own cancel has barred

**Fixed.** Found by running earlier testers' scripts on Python over the Rust client.

**How it shows.** CCXT's `create_order` times out on a lost request, and a cancel by `clientOrderId` returns. `fetch_order` by that id then blocks until the lost try's admit-by time, 13 s in that run, or raises `ExchangeNotAvailable` under a short timeout. The earlier client said `OrderNotFound` at once. Nothing false is said.

**Cause.** `holder` in `calls/src/names.rs` waits for this client's try, though the cancel has barred it.

**Fix.** A cancel by client id already bars each of this client's tries by its own id. Once the group has certified that bar, the try no longer counts as one that may run.

**Test.** `a_lost_try_that_a_cancel_by_client_id_has_barred_is_waited_for_no_more`.
