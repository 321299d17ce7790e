# A wiped member starts in a newer format than its group

**Fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** A member had installed the new release before the staged time, and then lost its disk. It never caught up. `status` showed rules 6 for its group of format 5, which is the sign to install the new program alone.

**Cause.** An empty directory took the program's format, and `status` showed the newest rules of any one member.

**Fix.** An empty directory takes the format that two mates have worked in. `status` shows the rules that two members have, and names differing rules as the reason why two groups do not trade.

An independent test of this fix found that such a member then agreed to an upgrade at any time, as one does whose operator just starts the new program. Three wipes upgraded a group early. It now starts as one that has withdrawn.

If no two mates answered at that start, it still took its program's format for good. It cannot wait for them, since a new group's members would wait for each other. So a peer with no commit now asks again every 4 s. Once two mates show an older format, it sets its empty log aside in `unused/`, and runs that format's program.

**Test.** `a_wiped_member_takes_the_format_of_its_group` and `a_wiped_member_whose_mates_are_down_takes_their_format_when_they_return`.
