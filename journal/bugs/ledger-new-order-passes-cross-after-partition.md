# A new order took a bid whose claim a partition had held up

**Found by** an independent test of the ledger's fixes (`ledger-new-order-passes-cross-after-partition`). It is one more case of [KB11](record-kb11-new-order-passes-resting.md), and format 3 fails too.

**How it showed.** A bid crossed a resting ask during a cut, and its claim was aborted. Just after healing, a later sell at a worse price took the bid. It needs no fault either: the bid, the ask and the sell need only come within one hop.

**Cause.** Only the home lets resting offers go first, and it had yet to hear the bid's price. The bid's group knew of the cross, and granted the bid all the same.

**Fix.** Part of `Rule::OlderFirst`. The group that holds the offers makes a new book claim wait while it would take one that crosses the other group's best price. It uses the line in which claims wait for room, so later claims keep their turn, and only a match passes.
The home now also tells a better price ahead of its claims, and a worse one as soon as it opens a match.

Any trader can make a cross that takes long to clear, and a maker must not gain time to cancel by that. So the wait ends at half the market's delay for cancels, or at 250 ms if it has none. It is 1 s only if the stream to the other group is [over 1 s behind](ledger-cancel-passes-claim-behind-cross.md).
Format 5 has [neither timer](../240-one-line-for-each-market.md).

**Cost.** A claim that meets a cross waits for a round trip or more, and its group commits without a pause meanwhile. A best price may go out once more in a commit.

**Test.** `market` `matching::no_new_order_takes_a_bid_whose_claim_a_partition_held_up` and `a_new_order_in_the_home_does_not_pass_an_offer_whose_cross_the_home_has_yet_to_hear_of`.

**Not chosen.** Refusing the claim, for its home to send again behind the match. A still newer order would pass it meanwhile.
