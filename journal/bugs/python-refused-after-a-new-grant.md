# Python's first call is refused after its key is granted again

**Found by** an independent test of the fix for revocations.

**How it showed.** An open client's next call got `not_authorised`. A second try ran.

**Cause,** from reading the code. It must cite the revocation (entry 550). Python cites its last known height, and does not sign again.

**Open.** No fix has been tried.

**Test.** None.
