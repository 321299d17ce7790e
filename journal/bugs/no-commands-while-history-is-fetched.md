# A member that fetched history refused its operator's commands

**Found by** an independent test of the operator's tools.

**How it showed.** With another member down, the group traded but could neither halt a market nor replace that member.

**Cause.** The commands asked for `ready`.

**Fix.** They ask for `working`. Otherwise a member could not vote out the very one whose history it awaits.

**Cost.** None known.

**Test.** `cli` `a_member_that_has_lost_its_archive_is_not_ready_and_its_operator_can_still_approve`.
