# A key ends its owner's offers where it has no grant

**Found by** an independent test of the clients.

**How it showed.** A key granted only in BTC closed five bids in EUR, by selling one lot to a lower bid.

**Cause.** Own offers gave way by owner (O6), whichever key signed. The order's group does not know the key's rights in the other, and a claim did not name its signer.

**Fix.** Each order keeps its signer, and its home announces that ahead of a claim. The order stops at an own offer that its key could not cancel. See [entry 730](../730-who-may-end-an-own-offer.md).

**Tests.** `market` `signers::*`, and `a_key_ends_no_offer_in_an_asset_where_it_has_no_grant` on real peers.
