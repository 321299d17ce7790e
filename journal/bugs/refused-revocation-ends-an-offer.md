# A revocation that was refused had ended an offer

**Fixed.** A tester found it with `ends10-refused-revocation-ends-an-offer`. It was in no release.

**How it showed.** An owner revoked a key that had an edit of a bid waiting, and at once granted it again. The revocation was refused as `superseded`, though it had vetoed the edit.

**Cause.** The revocation [waits for the book's word](../1701-a-veto-for-a-waiting-edit.md), and is then run again from its start. The grant had overtaken it.

**Fix.** A grant of a key waits while its revocation does. To let the revocation skip its check would have had it undo the later grant.

**Cost.** That grant's answer takes up to a round trip and the market's delay.

**Test.** `a_grant_does_not_overtake_a_revocation_that_has_vetoed_an_edit`, in `market`.
