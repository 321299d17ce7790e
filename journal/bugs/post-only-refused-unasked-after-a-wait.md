# A post-only order that has waited is refused as `group_unreachable`

**Found by** a reading of the ledger. It was then shown in a ledger test, and on running peers.

**How it shows.** A post-only order waits over 2 s for funds from a fill with a third group. By then it crosses the last known price of its market's other group.
It is refused as `group_unreachable`, though that group is in reach and was never asked.

**Cause.** `rule_on_cross` counts the 2 s of S3 from the request's arrival, and not from the question.

**Fix.** A waiting request keeps the time of its question, and the 2 s count from that.

**Test.** `market` `waiting::so_does_one_that_has_waited_two_seconds`.
