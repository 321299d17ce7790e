# An order left the FIX gateway after its client's Logout

**Found by** an independent test of [an earlier fix](fix-start-places-cancelled-orders.md), on real peers.

**How it showed.** All peers were down for a second. A `cancel_on_disconnect` session sent a sale and logged out. When the peers were back, the sale went ahead of its cancel, and traded in 6 of 7 tries.

**Cause.** The gateway withheld only the requests that it had yet to give to the client library. The library went on sending the others.

**Fix.** When the client goes, the gateway takes back from the library each request of orders that is not known to be admitted. It goes again only behind its cancels, to learn its fate, as after a restart.

**Cost.** Such an order's refusal is learnt only after its cancel has been admitted. A copy that a broker already has can still trade before the cancel comes.

**Test.** `an_order_that_an_outage_has_kept_back_goes_only_behind_its_cancel_once_its_client_has_gone`.
