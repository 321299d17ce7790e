# A fok that could not fill hid an offer from later orders

**Found by** the ledger's search for an instant exchange that explains a race. It needs no fault.

**How it showed.** An ioc took one lot of ten, and a fok for ten came next. An ioc behind those paid a worse price, or got nothing, though nine lots stayed on offer.

**Cause.** The fok was short only by reserved size, so it queued (C4). An offer with a queue gives nothing to later claims (C3).

**Fix.** Size that a plain fill holds counts as gone, and the fok is refused at once. It still queues while its market has ties, and C7 then bounds what a later claim can lose.

**Test.** `market` `priority::a_fok_that_a_rival_has_left_short_hides_no_offer_from_later_orders`.
