# The audit failed a history with two cancel-alls around a pick

**Fixed.** [The judge of races](../1720-turns-through-an-outage.md#the-judge) found it in 1 of 100,000 with a cut or a pause, race 2,026,169.

**How it showed.** The audit said of the sender that a bid "is picked, and its owner's stop is not entered". No member was faulty.

**Cause.** The audit was wrong. It checks at a commit's end that each stop of a picked order has gone to the book, and counted stops that came after the pick. After a pause, one commit granted a pick, closed the bid for a first stop, and took a second stop. That had no order left, and so no entry. The first guess, that it was a stop which the sender had kept back (D19), was wrong.

**Fix.** Only the stops from before the pick count. It costs nothing.

**Test.** `the_audit_passes_a_pick_between_two_stops_of_which_only_the_first_has_work`, in `market`.
