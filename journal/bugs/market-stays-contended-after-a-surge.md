# A market stayed contended after a surge

**Found by** an independent test of overload. Between sites, with no fault, two thirds of takers were still refused as `contended` 20 s after a surge.

**Cause.** A line that is refused leaves its gtcs resting across the book (C10). A trace of real peers showed 22,000 to 30,000 crossed offers in one half. Matches go one at a time and make at most 1,024 trades, which is less in a round trip than the usual load adds. So the next line waited for the cross, was refused, and deepened it.

**Fix, in part.** A group refuses new gtcs that cross, before they have receipts, while the cross is deeper than one match can clear or a long line is about to make it so. No message changes. [560](../560-refusing-what-feeds-a-jam.md) has the cost.

**Test.** `jams::takers_are_served_again_within_ten_seconds_of_a_surge`, in `market`. It counts `contended` as a failure.

**Left.** That test is in made-up time. On real peers, in an unoptimised build on a busy machine, the first case still failed: the share of failed takers fell to 14%, and then rose to 76%. That relapse is not traced.
