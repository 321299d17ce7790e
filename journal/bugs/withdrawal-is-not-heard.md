# An upgrade happens though it was withdrawn

**Fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** Operators withdrew while their peers were stopped, and were told that nothing was staged. The group upgraded at the old time.

**Cause.** `--withdraw` only wrote a file. The group goes by the last word that it has ordered, and cannot know the file of a peer that is down.

**Fix.** The command waits until its peer shows that the group has ordered the withdrawal. Otherwise it fails, and says that the staging still counts. It waits even if no program is staged, since a member also agrees by being started with the new one.

**Test.** `a_withdrawal_fails_until_the_group_has_heard_it`.
