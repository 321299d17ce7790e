# Python's first call is refused after its key is granted again

**Found by** an independent test of the fix for revocations.

**How it showed.** An open client's next call got `not_authorised`. A second try ran.

**Cause,** from reading the code. It must cite the revocation (entry 550). Python cites its last known height, and does not sign again.

**Fix.** As for a try under a client id (O9), the stamp chooses the reason and nothing else. A request whose stamp is later than the revocation, and that a citation would mend, gets `stale_citation`. Every library then signs again, once it has checked that its stamp was not ahead of the group's time.
One that was signed before the revocation stays `not_authorised`, and is not signed again.

**Cost.** One round trip, once.

**Left.** Another group that pays for a sweep cannot judge the home's stamp, so the first such sweep is still refused. Python then reads those groups, and the next runs.

**Test.** `market` `rights::a_key_that_has_not_heard_of_its_revocation_and_new_grant_is_told_to_sign_again`.
