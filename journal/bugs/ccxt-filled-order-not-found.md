# CCXT called a filled order not found

**Found by** an independent test of the clients.

**How it showed.** After a timeout, a bot asks `fetch_order` for its `clientOrderId`. If the order had filled, it got `OrderNotFound`, and placed it again under a new id.

**Cause.** The only read by client id finds open orders.

**Fix.** If none is open, `Client.fetch_order_by_client_id` asks who holds the id, by an order that has expired. The answer names the holder, which is then read as any other order. That question bars no try.
A try of the same client that has no outcome is settled first. A crowded group that may have let the id lapse says `retry_too_old`, and the caller gets `Unavailable`, not `OrderNotFound`.

**Cost.** A signed request to each of the market's two groups, or to every group if no symbol is given. A new read would need no signature, but a new query in four decoders.

**Limits.** An id holds for a day after its order's end, and the error says so.

**The first fix was not enough.** An independent test restarted a bot whose orders were held up. All 10 were not found, and 7 then traded. So if nobody holds the id, a second question follows, as an order for nothing. Its refusal bars every try that is on its way (O9).
That also refuses the order of another live program that is in flight just then. Waiting until no earlier try could be admitted would take two minutes.

**Test.** `test_ccxt_finds_an_order_that_has_ended_by_its_client_id`, and `test_an_order_that_was_not_found_after_a_restart_never_trades`.
