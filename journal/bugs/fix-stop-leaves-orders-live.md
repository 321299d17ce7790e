# Stopping the FIX gateway skipped `cancel_on_disconnect`

**Found by** an independent test that followed the manual.

**How it showed.** After SIGTERM the client got no Logout, and another trader bought its offer 3 s later.

**Cause.** The gateway handled no signal. Only a client's leaving, or the next start, cancelled anything.

**Fix.** At SIGTERM, SIGINT or a session's error it logs its clients out and cancels those sessions' orders. A warden does the same after a crash or a kill. [The design](../260-a-gateway-that-ends.md) has what is not covered.

**Test.** `crates/cli/tests/fix/stops.rs`.
