# The audit failed a sender that had given up an edit

**Fixed.** The audit was wrong, and not the ledger.

**Found by** [an overload in the ledger's rig](../1401-an-overload-in-the-ledger.md), in 2 of 500 seeds: a bid "is open, but kept from" a fill.

**Cause.** A sender that hears nothing ends an edit alone (D18), and refuses its late picks. That edit's answer still waits for the fills of its old bid. The audit took the edit for open until that answer.

**Fix.** An edit with no receipt counts as withdrawn once its old bid has been closed for it and its sender has entered its end. A cancel of an edit that is still in its book excuses nothing, since the old bid is then open.

**Test.** In `market`, `jams::the_audit_lets_a_sender_refuse_the_picks_of_an_edit_that_it_has_given_up`.
