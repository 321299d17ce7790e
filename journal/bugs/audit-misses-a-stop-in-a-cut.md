# The audit fails a history with a cancel-all in a cut

**Open.** [The judge of races](../1720-turns-through-an-outage.md#the-judge) found it in 1 of 100,000 with a cut or a pause. The ledger from before those rules for outages shows it too.

**How it showed.** The audit says of the sender that a bid "is picked, and its owner's stop is not entered". No member was faulty.

**Cause.** It was not traced, so it is not known whether the audit or the ledger is wrong. A sender keeps back all but an owner's first stop for each market (D19), which is the place to look.

**Test.** None. `SEEDS=2026169..2026170` showed it in `cuts_and_pauses_cost_no_order_its_price_or_turn`, in `market`.
