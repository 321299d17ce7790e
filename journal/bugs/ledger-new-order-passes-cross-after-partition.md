# A new order takes a bid whose claim a partition held up

**It is open.** It is one more case of [KB11](record-kb11-new-order-passes-resting.md), and format 3 fails too.

**Found by** an independent test of the ledger's fixes (`ledger-new-order-passes-cross-after-partition`).

**How it shows.** A bid crosses a resting ask during a cut, and its claim goes into doubt. Just after healing, a later sell at a worse price takes the bid.

**Likely cause.** The home is not told the price of a bid that is claiming, so it sees no cross. The bid's group frees it and grants it to the new claim. Only the home lets resting offers go first.

**Fix.** None tried yet.

**Test.** `market` `matching::known_issue_a_new_order_takes_a_bid_whose_claim_a_partition_held_up`, which is expected to fail.
