# A reduction ended an offer that a match then gave back

**Found by** the ledger's search for an instant exchange that explains a race, in 3 of 60,000 races with edits.

**How it showed.** An ask of two lots was reduced to one. It closed with no trade.

**Cause.** A match holds the whole of each of its home's offers. A reduction below what fills hold acts as a cancel (O17), and this match traded nothing.

**Fix.** Once its fence is answered, a reduction waits for such a match, within the 3.5 s that any end may wait.

**Test.** `market` `instant::a_reduction_leaves_its_size_of_an_offer_that_a_match_gives_back`.
