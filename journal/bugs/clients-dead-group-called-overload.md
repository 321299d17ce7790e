# A dead group's history was called an overload

**Found by** an independent test of the clients (`clients-dead-group-called-overload`).

**How it showed.** On an idle network, history of a group that was down gave 503 `overloaded`, where reads gave 504.

**Cause.** A broker said "busy" whenever it could not find out.

**Fix.** If fewer than three members answer at all, it says `group_unreachable`, which HTTP gives as 504.

**Cost.** None.

**Test.** `history_that_does_not_exist_is_denied_with_a_member_silent_but_not_with_two`, which had expected the overload.

**A related lead.** A certificate of Readys cannot be had while the fill's other group is cut off. It needs that group's own record, which only its history has. The call claims nothing, and works once the cut ends. [One by the panel](clients-panel-certificate-needs-cut-off-group.md) needs no such record.
