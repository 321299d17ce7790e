# A market stayed contended after a surge

**Found by** an independent test of overload. Between sites, with no fault, two thirds of takers were still refused as `contended` 20 s after a surge.

**Cause.** A line that is refused leaves its gtcs resting across the book (C10). A trace of real peers showed 22,000 to 30,000 crossed offers in one half. Matches go one at a time and make at most 1,024 trades, which is less in a round trip than the usual load adds. So the next line waited for the cross, was refused, and deepened it.

**Fix, in part.** A group refuses new gtcs that cross, before they have receipts, while the cross is deeper than one match can clear or a long line is about to make it so. No message changes. [560](../560-refusing-what-feeds-a-jam.md) has the cost.

**Test.** `jams::takers_are_served_again_within_ten_seconds_of_a_surge`, in `market`. It counts `contended` as a failure.

**A second fix.** On slower links takers still failed after 10 s. [761](../761-what-feeds-a-jam.md) has three more causes, and their fixes. The tests are `so_they_are_on_slower_links` and `a_cross_of_thirty_thousand_trades_clears_within_ten_seconds`.

**Left.** Real peers on a very busy machine showed no gain. Two of four runs still refused takers after 10 s, where the program before 761 did so in none of three. That is not traced.
It did not recur on three cores of their own. Each program ran four seeds in turn, with the one that had failed, and all eight runs served takers from 10 s after the surge. From 5 to 10 s, the share not served was 0, 2, 3 and 19% with 761, and 39, 33, 13 and 0% before it.
The ledger fails on links of 550 ms: `known_issue_on_the_slowest_links_a_market_stays_contended_after_a_surge`.

**In format 7** ([1000](../1000-one-matching.md)) it is fixed, since no line is ever refused. Test in `market`: `jams::and_on_the_slowest`.
