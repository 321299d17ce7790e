# A new grant revived a cancel that its revocation had barred

**Fixed,** as far as a request can show when it was signed.

**Found by** a review of [entry 550](../550-what-a-revocation-bars.md), which had made cancels an exception.

**How it showed.** A key's cancel or cancel-all was held up, and the key was revoked and granted again. The cancel then ran.

**Cause.** A cancel need cite nothing, so it was let through whatever it cited.

**Fix.** It is refused if nothing in it is later than the revocation: its citation, its stamp's time, or its admit-by time less the admit window.

**Why not the citation alone.** A program with no lease can learn no height, and bare HTTP programs cite none in a cancel. They could never cancel again.

**Limits.** A signer whose clock is ahead by some seconds makes, in those seconds before the revocation, the very bytes of a later cancel, which runs. So does the old cancel of a key whose revocation the account no longer keeps by itself, or that was revoked before its first grant came.

**Cost.** A cancel that cites nothing, from a clock that is behind, is refused until that clock has passed the revocation.

**Test.** `market` `rights::a_new_grant_revives_nothing_that_waited_in_the_ledger_and_bars_no_later_cancel`.
