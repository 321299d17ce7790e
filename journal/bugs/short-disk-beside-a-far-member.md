# One short disk beside a far member stopped new business

**Found by** an independent test of the core.

**How it showed.** One member was 40 ms from three that were 8 ms apart. With one disk short, those three refused transfers.

**Cause.** Members complain of a far one for as long as it is far, and that counted as its being down.

**Fix.** It must also have owed a block for a second, or be a proven liar. The time since its last message would not do, since in an idle group nobody speaks.

**Cost.** Beside a member that dies, refusals begin a second later.

**Test.** `peer` `one_short_disk_stops_trade_beside_a_dead_member_and_not_beside_a_far_one`.
