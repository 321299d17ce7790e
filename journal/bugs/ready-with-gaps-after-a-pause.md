# A member was ready with gaps, after their one keeper had paused

**Found by** independent tests of the core and of the operator's tools.

**How it showed.** The keeper paused for 25 to 40 s while a wiped member fetched. All four then said ready, the keeper was wiped, and 49 to 283 commits were lost.

**Cause.** Two missed answers counted as a denial. So did a page that failed its check, five minutes of failed reads, a second denial in a row, and commits that nothing proved. A donor also denied files that it could not read, if a true gap lay above them.

**Fix.** [Only a member's own denial counts](../510-ready-by-denials.md). A donor counts its unreadable files as held, until they are deleted.

**Cost.** A member with a gap that nobody fills is not ready while another, which has not denied it, is down or lies. It trades meanwhile.

**Test.** `peer` `a_member_is_not_ready_while_the_one_keeper_is_silent_or_sends_what_is_of_no_use`, `a_member_is_not_ready_without_headers_that_a_silent_one_may_have` and `a_denial_stands_while_its_member_is_down_and_not_once_that_is_back`. `store` `a_file_that_cannot_be_read_is_not_denied_until_it_is_deleted`.
