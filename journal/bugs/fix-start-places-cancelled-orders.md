# A FIX gateway placed orders whose client had gone

**Found by** an independent test of the gateway on real peers.

**How it showed.** A gateway with `cancel_on_disconnect` stopped with no order open. Its next start, with no client, placed the bids that had been queued, and bought 168 BTC. Queued orders also traded after a Logout.

**Cause.** The gateway's own cancels were queued like a client's, and those wait a second for the orders that they cancel. A start also sent every signed request again at once, though one may never have left.

**Fix.** When the client goes, and at a start, no cancel waits: unsigned orders and replacements end in the gateway. A signed request that has not left in this run goes only after its cancels have barred it, to learn its fate.

**Cost.** None on an order's path. An order that had already left can still trade before its cancel arrives.

**Test.** `crates/fix/src/trading/tests/taking_back.rs`, and `a_start_places_none_of_the_orders_that_were_queued_at_a_stop_or_a_kill` on real peers.
