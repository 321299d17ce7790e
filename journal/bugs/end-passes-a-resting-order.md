# A cancel took an offer from an order that had come to rest across it

**Found by** the ledger's search for an instant exchange that explains a race, in 4 of 5,000 races with a short cut.

**How it showed.** A bid and an ask that crossed both had their receipts. A later cancel of the ask ended it with no trade.

**Cause.** An end waited only for claims. The fence's answer brought the bid's price, but ends run before a commit opens its matches.

**Fix.** Once its fence is answered, an end also waits while its offer is crossed, within the same 3.5 s. That changed no figure of the load in [602](../602-places-have-prices.md).

**Tests.** In `market`: `turns::no_end_takes_an_offer_from_an_order_that_has_come_to_rest_across_it`.
