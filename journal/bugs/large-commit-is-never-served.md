# A very large commit was never served

**Found by** an independent test under load.

**How it showed.** `/v1/commits` said 503 for a commit of over 100 MB, so the audit never got past it.

**Cause.** An answer needed more room than `unsent_mib` has.

**Fix.** No answer counts for over three quarters of the room, so such answers go one at a time. A donor also keeps a commit between its parts, where it read it again for each. In one run, format 5 made a block of 117 MiB. After the upgrade the audit passed, and a member fetched it again in 2 s. Under format 5 that took 13 s.

**Cost.** One answer at a time may exceed `unsent_mib`.

**Left.** By reading, repair takes no commit over 256 MiB, and the audit no answer over 1 GiB. Those limits bound what a liar can make a member hold. A member that lacks such a commit is not ready, and its file must be copied.

**Test.** `api` `an_answer_that_is_larger_than_all_the_room_is_still_given`.
