# A FIX session that fell behind once never caught up

**Found by** an independent test of the gateway's fixes (`clients-fix-session-never-catches-up`). No release had it.

**How it showed.** A session sent a marketable order with its cancel right behind it, twice a second, and each filled. After one pause of 3 s, none filled again: all were cancelled unsent, on a calm network.

**Cause.** [A session that is behind](fix-collapses-under-load.md) skips the orders that it has cancelled. Each skipped order counted as being behind again, though it had waited for nothing.

**Fix.** A skipped order counts only while its group has no step that could be sent.

**Cost.** For a second after a session was last held up, it still skips such orders.

**Test.** `fix` `a_session_catches_up_once_its_cancelled_orders_wait_for_nothing`.
