# An order that had waited was both before and after another

**Found by** the judge of races, in seed 5008961. It was one in 24,000, and then none in 38,000 fresh ones.

**How it shows.** An edit holds four of an ask's five lots. Bid A, of that ask's owner, waits for the edit. The later bid B takes the fifth lot, rests across the other four, and is hit by a seller whom A would have had. The edit lets go. A then ends the ask, and B gets none of the four.

**Which side is wrong.** The book. The manual promises that each request runs at one moment, but for an edit. A is behind B for the seller and the fifth lot, and ahead of it for the rest. A holds nothing, so its moment is when it runs, and by then B rests across lots that are free. [1012](../1012-hidden-lots-and-crosses.md) let any earlier waiter go before such a cross, which only D15 needs. The judge is unchanged.

**Fix.** A cross is cleared before a plain order, unless an order that waits for sweeps is due. The first try only skipped plain orders in the search for an earlier one that is due. It still failed: an edit behind A then held the cross back, and A ran first.

**Test.** In `market`, `instant::an_order_that_has_waited_and_held_nothing_is_behind_one_that_has_rested_meanwhile`, which was the expected failure.
