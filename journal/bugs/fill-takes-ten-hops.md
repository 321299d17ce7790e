# Between sites a fill takes ten hops, where format 5 took eight

**Open.** Members now [sign only decided headers](../640-no-guesses.md). [Entry 590](../590-what-format-6s-fixes-cost.md) has the cost, and [1310](../1310-the-argument-for-veils.md) a way to win it back.

**Test.** `known_issue_between_sites_a_fill_takes_more_than_eight_hops` in `sim` is expected to fail.
