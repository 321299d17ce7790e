# Withdrawing an upgrade started it

**Found by** an independent test of the operator's tools.

**How it showed.** A group's services already started the new program, with a time staged for the next day. `member upgrade --withdraw` said that nothing was staged, and the group switched at once.

**Cause.** An old program that a new one has started agrees to any time if none is staged. A withdrawal looked the same as no word.

**Fix.** It agrees to any time only if nothing was ever staged or withdrawn. A withdrawal leaves an empty `time`. Release 0.5.0's deletes that file but leaves the program, which counts too. Both patches have the fix.

A member that had withdrawn also never asked whether its group had gone on. It now asks whenever it has a next program and is not working.

**Cost.** After a withdrawal, starting the new program is not enough. The operator stages again, as the log says.

**Tests.** `a_withdrawal_holds_though_the_service_already_starts_the_new_program`, for three pairs of programs, and `a_member_that_has_withdrawn_follows_a_group_that_upgraded_while_it_was_down`.
