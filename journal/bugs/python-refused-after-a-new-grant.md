# Python's first call is refused after its key is granted again

**Found by** an independent test of the fix for revocations.

**How it showed.** An open client's next call got `not_authorised`. A second try ran.

**Cause,** from reading the code. It must cite the revocation (entry 550). Python cites its last known height, and does not sign again.

**Fix.** As for a try under a client id (O9), the stamp chooses the reason and nothing else. A request whose stamp is later than the revocation, and that a citation would mend, gets `stale_citation`. Every library then signs again, once it has checked that its stamp was not ahead of the group's time.
One that was signed before the revocation stays `not_authorised`, and is not signed again.

**Cost.** One round trip, once.

**Sweeps.** Another group that pays for a sweep cannot judge the home's stamp, so the first such sweep was still refused, in Rust too. Both libraries now read those groups before each sweep of a granted key.
That costs such a sweep one round trip, if several groups pay for it. Comparing the two groups' clocks would have cost nothing, but a home that is ahead could then have a sweep signed again that its revocation had barred.
The tests are `a_keys_first_sweep_runs_after_it_was_revoked_and_granted_again_in_another_payer` and `test_a_first_sweep_runs_after_a_new_grant_in_another_payer`.

**Test.** `market` `rights::a_key_that_has_not_heard_of_its_revocation_and_new_grant_is_told_to_sign_again`.
