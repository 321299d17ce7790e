# A post-only order that has waited is refused as `group_unreachable`

**It is open.** No fix has been tried. Nothing runs, and the order can be signed again.

**Found by** a reading of the ledger. It has been shown in a ledger test, and not on running peers.

**How it shows.** A post-only order waits over 2 s for funds from a fill with a third group. By then it crosses the last known price of its market's other group.
It is refused as `group_unreachable`, though that group is in reach and was never asked.

**Cause.** `rule_on_cross` counts the 2 s of S3 from the request's arrival, and not from the question.

**Why it stays.** The ledger keeps only the height of a question. Keeping its time changes the layout of checkpoints.

**Test.** `market` `waiting::known_issue_a_post_only_order_that_has_waited_two_seconds_is_refused_unasked` is expected to fail. The test before it has a shorter wait, and passes.
