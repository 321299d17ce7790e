# A wiped member starts in a newer format than its group

**Fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** A member had installed the new release before the staged time, and then lost its disk. It never caught up. `status` showed rules 6 for its group of format 5, which is the sign to install the new program alone.

**Cause.** An empty directory took the program's format, and `status` showed the newest rules of any one member.

**Fix.** An empty directory takes the format that two mates have worked in. `status` shows the rules that two members have, and names differing rules as the reason why two groups do not trade.

An independent test of this fix found that such a member then agreed to an upgrade at any time, as one does whose operator just starts the new program. Three wipes upgraded a group early. It now starts as one that has withdrawn.

**Limit.** If no two mates answer at that start, it still takes its program's format, and must be wiped again.

**Test.** `a_wiped_member_takes_the_format_of_its_group`.
