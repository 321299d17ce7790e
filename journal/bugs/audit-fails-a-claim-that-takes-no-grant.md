# The audit failed a sound keeper whose grant did not fit the claim

**Found by** simulator seeds 23002752, 23003566 and 23004168, three in about 4,500.

**Cause.** A forging sender opened a claim for 2 lots, and entered its order with 100. The keeper picked 14, its engine refused that grant as `malformed`, and the lots came back in the same commit. The audit demanded a grant for each pick, and blamed the keeper. From reading, a sound sender's claim would do the same if the engine had no room for the grant (`overloaded`).

**Fix.** The audit accepts picks with no grant if that commit refuses the claim for one of those two reasons. It still makes the picks itself, and demands their return. A keeper gains nothing by it, since it can always put a book down. Checking the claim in the keeper first would have missed the second reason.

**Test.** In `market`, `false_sender::a_claim_that_is_smaller_than_its_order_does_not_fail_the_keepers_audit`.
