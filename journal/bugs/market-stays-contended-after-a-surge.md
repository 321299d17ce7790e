# A market stayed contended after a surge

**Found by** an independent test of overload. Between sites, with no fault, two thirds of takers were still refused as `contended` 20 s after a surge.

**Cause.** A line that is refused leaves its gtcs resting across the book (C10). A trace of real peers showed 22,000 to 30,000 crossed offers in one half. Matches go one at a time and make at most 1,024 trades, which is less in a round trip than the usual load adds. So the next line waited for the cross, was refused, and deepened it.

**Fix, in part.** A group refuses new gtcs that cross, before they have receipts, while the cross is deeper than one match can clear or a long line is about to make it so. No message changes. [560](../560-refusing-what-feeds-a-jam.md) has the cost.

**Test.** `jams::takers_are_served_again_within_ten_seconds_of_a_surge`, in `market`. It counts `contended` as a failure.

**Left.** A cross still clears at 1,024 trades a round trip, so recovery takes longer on slower links. With 350 ms each way, 2,732 of 13,353 takers fail later than 10 s after the surge. That is expected to fail: `known_issue_on_slower_links_a_surges_cross_takes_over_ten_seconds_to_clear`.
On real peers, on a very busy machine, the first case still fails. Fills aborted for 13 s after the surge, the cross that they left took 6 s more to clear, and then nobody was refused.

**Tried.** Keeping a match wide after an abort, and also counting the gtcs that rest because they cannot claim. Neither changed that figure. Several matches at a time were not built: a later one would pass what an earlier one gives back.
