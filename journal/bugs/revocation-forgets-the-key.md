# A key that was revoked and granted again started afresh

**Found by** an independent tester, on real peers. It is fixed.

**How it showed.** In three ways:

- A key that had spent its daily 100 EUR spent 100 more.
- A viewing key's old lasting pass read the account again, though revoking the key was the only way to end it.
- A revocation and a wide grant that were held up together undid another program's later narrowing.

**Cause.** A revocation deleted the only record of the key.

**Fix.** An account keeps each key that it revoked in the last day, and a new grant goes on from that. It keeps 64, or 2 if it holds less than a bond.
One that is dropped for room ends the earlier lasting passes of all granted keys. Its day's total is then lost, which only the owner can bring about.

The first fix missed a key that became a viewing key in between: revoking that wrote a blank record over the old one. A second reader found it, and the old record now stays.

**Tests.** `rights.rs` and `signing.rs` of the ledger's tests, and `a_revoked_keys_lasting_pass_stays_ended_when_the_key_is_granted_again`.
