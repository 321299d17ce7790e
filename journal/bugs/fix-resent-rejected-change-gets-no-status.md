# A rejected FIX replacement that is resent gets no status

It came with [the fix](lead-fix-refused-replacement-becomes-original.md) that was being tested.

**Found by** an independent test of the fixes to the clients (`fix-resent-rejected-change-gets-no-status`).

**How it showed.** Sent again with PossResend, it got an OrderCancelReject that said its ClOrdID had been used. Format 3 gave the status of the order. Nothing ran.

**Cause.** `Trading::change` asked `State::named`, which no longer gives an order for a rejected name.

**Fix.** It also asks `State::unchanged_by`, and reports that order under its own ClOrdID, with a Text that names the rejected one. Format 3 gave the rejected name
as OrigClOrdID, which read as if the order had once had it. That is not brought back.

A test of this fix found that a change which the gateway had turned down by itself still got a reject (`fix-resent-change-rejected-on-sight-gets-no-status`), as in format 3. That now gets the status of the order that it names.

**Cost.** None.

**Test.** `fix` `a_rejected_replacement_that_is_resent_gets_the_status_of_its_order`, which was an expected failure before.
