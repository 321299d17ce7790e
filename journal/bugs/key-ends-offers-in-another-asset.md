# A key ends its owner's offers where it has no grant

**Found by** an independent test of the clients.

**How it showed.** A key granted only in BTC closed five bids in EUR, by selling one lot to a lower bid.

**Cause,** from reading the code. Own offers give way by owner (O6), whichever key signed.

**Open.** No fix has been tried.

**Test.** `known_issue_a_key_ends_its_owners_offers_in_another_asset` is expected to fail.
