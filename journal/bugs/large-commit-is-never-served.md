# A very large commit was never served

**Partly fixed.**

**Found by** an independent test under load.

**How it showed.** `/v1/commits` said 503 for a commit of over 100 MB, so the audit never got past it.

**Cause.** An answer needed more room than `unsent_mib` has.

**Fix.** No answer counts for over three quarters of the room, so such answers go one at a time. A donor also keeps a commit between its parts, where it read it again for each. In one run, format 5 made a block of 117 MiB. After the upgrade the audit passed, and a member fetched it again in 2 s. Under format 5 that took 13 s.

**Cost.** One answer at a time may exceed `unsent_mib`.

**Over 256 MiB.** Repair took no such commit, since that limit bounds what a liar can make a member hold. It now gives way to twice the size that two members have offered, of whom one is honest.
A lone keeper cannot be told from a liar before the commit is whole. The member is then not ready, until its operator raises `fetched_commit_mib`.

**Left.** By reading, the audit takes no answer over 1 GiB from a broker.

**Test.** `api` `an_answer_that_is_larger_than_all_the_room_is_still_given`. `peer` `a_commit_over_the_limit_is_fetched_only_once_two_members_offer_it`, which lowers the limit.
