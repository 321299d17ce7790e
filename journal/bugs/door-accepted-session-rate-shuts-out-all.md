# A `session_rate` that the peer accepted shut out every client

**Found by** an independent test of the fixes to a peer's doors (`door-accepted-session-rate-shuts-out-all`).

**How it showed.** With `session_rate = 2000` a peer was ready, and served no order.

**Cause.** The least rate passed a full request, but not the call for the locks with which a client opens, which costs 3,000.

**Fix.** A peer does not start with less than 3,512.

**Cost.** None.

**Test.** `node` `a_session_rate_that_no_client_could_connect_with_is_refused`.
