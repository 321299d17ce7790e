# A rejected FIX replacement that is resent gets no status

**It is open, and no fix was tried.** It came with [the fix](lead-fix-refused-replacement-becomes-original.md) that was being tested.

**Found by** an independent test of the fixes to the clients (`fix-resent-rejected-change-gets-no-status`).

**How it shows.** Sent again with PossResend, it gets an OrderCancelReject that says its ClOrdID has been used. Format 3 gave the status of the order. Nothing runs.

**Cause.** `Trading::change` asks `State::named`, which no longer gives an order for a rejected name.

**Test.** `fix` `known_issue_a_rejected_replacement_that_is_resent_gets_no_status`, which is expected to fail.
