# fix-dies-with-its-log: a closed or stuck log stopped the gateway

It also covers `door-fix-dies-when-its-log-is-gone`.

**Who found it.** Two independent tests, of the FIX gateway and of what strangers can do.

**How it showed.** With its output's reader gone, one health check aborted it. With the reader stuck, 1,600 hung every session.

**Cause.** `eprintln!` panics on a failed write, and blocks on a full pipe.

**Fix.** Its lines go through the queue that a peer's log uses, now in `console`, which drops and counts what cannot be written.

**Cost.** Lines can be lost.

**Test.** `a_log_that_is_stuck_or_closed_stops_no_session`.
