# One member that restarts and dies leaves its group not ready

**Found by** an independent test of disks.

**How it showed.** Beside a gap in history that nobody could fill, no member was ready. Trading went on.

**Cause.** `link_up` cleared that member's denials, and it died before it was asked again.

**Fix.** They are only set aside, and count again if its link goes down. The others then know as much as if it had never come back. They are cleared once it reports that it has fetched anything, or gives any commit.

**Cost.** One more flag in a member's report of its disk.

**Test.** `peer` `a_denial_stands_if_its_member_is_gone_again_before_it_is_asked_unless_it_has_fetched`.
