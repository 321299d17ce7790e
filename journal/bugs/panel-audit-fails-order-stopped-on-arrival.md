# A large cancel-all that met an arriving order failed the audit for good

**Found by** an independent test of the ledger (`panel-audit-fails-order-stopped-on-arrival`).

**How it showed.** Within ten cancel-alls of 3,000 offers, `audit` said that an order "has 7952 left, not 0".

**Cause.** A stop takes many commits to reach every offer. If an arriving order's fill ends first, no fill holds it when its turn comes. It then has a `Completed` with nothing resting and a `Closed`, with no `Closing` before them. The audit allowed that only after a `Closing`.

**Fix.** The audit allows it of an order that it knows to be stopped or expired, and treats it as closing from there.

**Cost.** None.

**Test.** `market` `audited::an_arriving_offers_fill_ends_before_a_long_stop_has_reached_it`. `audit` `an_arriving_offer_that_is_neither_stopped_nor_expired_does_not_rest`.
