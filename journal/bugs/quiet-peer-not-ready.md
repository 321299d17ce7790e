# A quiet peer stayed not ready after its wait had ended

**Found by** the simulator (seeds 64301458, and 64000013 with `--only succession`, at a582498). The [fix of KB20](record-kb20-refused-after-restart.md) caused it.

**How it showed.** A member that had just started was at its group's height, and still not `ready` 60 s later.

**Cause.** It waits 1.5 s for a counterpart that says nothing. The status is as of the peer's last turn, and no timer asked for one when that wait ended. A real node also takes a turn for each request of its status, so there the first answer could be out of date.

**Fix.** The end of the wait is a timer.

**Cost.** None.

**Test.** `a_quiet_peer_is_ready_as_soon_as_its_wait_for_a_silent_partner_ends` in `crates/peer/tests/peers/restarts.rs`.
