# A key ends its owner's offers where it has no grant

**Found by** an independent test of the clients.

**How it showed.** A key granted only in BTC closed five bids in EUR, by selling one lot to a lower bid.

**Cause,** from reading the code. Own offers give way by owner (O6), whichever key signed.

**Open.** No fix has been built. The order's group does not know the key's rights in the other, and a claim does not name its signer.

| Option, on paper | Why not |
|---|---|
| A key's order is refused unless it is granted in both assets | Its group cannot know that, and it ends every bot that only sells. |
| An own offer is passed over, and stays | A gtc's rest would leave the book crossed, and it changes O6 for all. |
| A claim names its signer, and stops at an own offer that this key may not end | It would work. But a group of format 5 cannot decode such a claim, and a match needs each resting offer to keep its signer too. |

**Test.** `known_issue_a_key_ends_its_owners_offers_in_another_asset` is expected to fail.
