# An over-faulted partner that feigns slowness, and then outbids, holds a lock past 10 s

**Open.** It takes two dishonest members in one group, and costs only time.

**Found by** reasoning about [the wait for slow partners](../1531-appeals-wait-for-the-slow.md), which brought it in.

**How it shows.** The partner acknowledges one old message a second until the appeal begins, and then outbids each mark. With hops of 200 ms the two delays come to 11.7 s, and to more if its turns fall badly. Outbidding alone took up to 9.4 s, and stalling alone stays under 10.

**Why it is left.** Until the appeal begins, it says just what a slow group would. Outbidding takes up to 7 s, so only an appeal at 3 s would leave the time for that, and such appeals collapse a sound network. A shorter contest needs other rules in the panel (P4), where groups of format 7 also sit.

**Test.** `commit` `hostile::known_issue_a_partner_that_feigns_slowness_and_then_outbids_holds_a_lock_too_long` is expected to fail.
