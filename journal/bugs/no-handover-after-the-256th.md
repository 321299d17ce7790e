# A group can change its members only 256 times

**Found by** a reading of the code.

**How it showed.** `member approve` then refuses, even for a liar's seat.

**Cause.** Each signed header carries its group's whole lineage, so `MAX_EPOCHS` bounds that.

**Why it is open.** Not tried. A higher limit only moves it, and clients of the present wire would refuse such headers. The cure is a lineage that can be shortened, which changes what every client trusts.

**Test.** `market` `known_issue_a_group_can_change_its_members_only_256_times` is expected to fail.
