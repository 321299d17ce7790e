# A killed FIX gateway's orders stayed after a failed restart or an outage

**Found by** an independent test of the gateway on real peers.

**How it showed.** With `cancel_on_disconnect`, an offer traded 20 s after its gateway was killed. In one run a restart failed while it read the journals. In another the group was out for 15 s.

**Cause.** A second process was to cancel. It took a held lock for a gateway that would do so, and it gave up after 10 s.

**Fix.** That process is gone. The orders are guarded by a [switch of their session's](../530-a-switch-for-one-session.md) in the ledger, which fires unless the gateway renews it.

**Cost.** Orders outlast a crash by 5 to 7 s, and an outage of over 5 s ends them though their client is there.

**Test.** `crates/market/tests/ledger/session_switches.rs`, and `a_gateway_that_is_killed_in_a_long_outage_loses_its_orders_when_the_group_is_back` on real peers.
