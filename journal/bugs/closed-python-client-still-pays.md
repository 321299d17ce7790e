# A closed Python client still paid

**Found by** an independent test of the clients.

**How it showed.** A client was closed before its first call. A later transfer ran.

**Cause.** Being closed was a state of the HTTP session, which is made at first use.

**Fix.** The transport has its own flag, which `close` sets before it waits for anything.

**Test.** `test_a_closed_client_pays_nothing`, also with the call under way.
