# A FIX status said New for an order that had filled

**Found by** an independent test on real peers.

**How it showed.** An OrderStatusRequest got New, CumQty 0 and the present as TransactTime, 3 to 20 s after the whole order had filled. That was just after a restart, all through an outage, and for good once the session's key was revoked.

**Cause.** The answer came from the journal, which knows only as much of the account's history as the session has read.

**Fix.** A question about an order that the ledger can still change waits for a read of the account that began after it came, and then for the history up to that read (`status.rs`). Questions that come during a read share the next.
If the read fails or has a fill in doubt, or 5 s pass, the answer is a BusinessMessageReject, since FIX 4.4 has no OrdStatus for "not known".

A request with PossResend gets a status too, and waits alike. But a reject of it would say that the order never ran, and invite a second. So it gets the last known status, and Text says that the present one is not known.

**Considered.** Answering at once while the stream of history seems healthy. A stream that a broker holds back looks the same as a quiet account.

**Cost.** One certified read for a status of an open order, and none on an order's path. A question that waits when the gateway ends is not answered.

**Test.** `crates/fix/src/trading/tests/status.rs`, and `a_status_after_a_restart_has_the_fill_from_meanwhile_or_is_not_known` on real peers.
