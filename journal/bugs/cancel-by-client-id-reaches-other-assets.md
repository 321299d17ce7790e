# A cancel by client id reached assets outside its market

**Fixed.**

**Found by** a tester, with `clients8-cancel-by-client-id-reaches-other-assets`.

**How it showed.** With GOLD's group stalled, the cancel of a filled BTC/EUR bid failed after 9 s. And a cancel in BTC/EUR that found nothing had a GOLD/EUR order refused, which was on its way under the same id.

**Cause.** After any miss, the cancel goes to [every group that may be a sweep's home](sweep-fills-after-its-cancel-by-client-id.md). A group's refusal barred every try under the id, and so did the client for its own calls.

**Fix.** A miss that names the ended order goes no further. The bar of a cancel that names a market is filed under the id and that market's two assets, in the ledger and in the client. An order looks up its id by itself, and with each of its legs' assets.

**Cost.** One more look-up for each leg of an order with a client id. A sweep is not looked for if an ended order in one of the market's own groups holds the same id.

**Tests.** The ledger's `a_cancel_in_another_market_bars_no_try`, and Python's `test_a_cancel_that_finds_nothing_bars_no_other_markets_order` and `test_a_cancel_by_the_client_id_of_an_ended_order_needs_no_third_group`.
