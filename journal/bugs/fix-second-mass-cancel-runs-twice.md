# The second of two mass cancels ran again after a kill

**Found by** an independent test of the fixes to the gateway (`fix-second-mass-cancel-runs-twice`).

**How it showed.** Mass cancels for two symbols of one asset both ran, and the gateway was killed. 50 s later it ran the second again, which ended a newer order. It reported 5 and 1 closed, for 2 and 3.

**Cause.** The [first fix](clients-fix-mass-cancel-runs-twice.md) counted every close for the first mass cancel of the asset.

**Fix.** A close of the session's own order counts for the first that covers its market. A second independent test showed that this was not enough (`load-fix-mass-cancel-still-runs-twice`): a close names no market, so one that closed only other programs' orders still ran again.

Now the journal keeps the places of the closes that may be a mass cancel's. If its group forgets it, the gateway fetches the records on both sides of them (`trace.rs`). A cancel-all's `Stopped` record comes just before its first close, and its answer, with the count, just after its last.
That also ends the opposite mistake, in which a lost mass cancel was reported as done for the closes of another. Each record is fetched by its place, so a liar cannot leave it out.

**Cost.** A few fetches for each forgotten mass cancel. If they show nothing, or take 30 s, the closes alone decide, as before.

**Tried, and left.** Looking up each closed order's market needs a search for each order, and a receipt that may be pruned.

**Test.** `fix` `mass_cancels_that_closed_only_other_programs_orders_run_once_and_get_their_own_counts`, `a_lost_mass_cancel_is_not_taken_to_have_run_for_the_closes_of_another` and `a_close_counts_for_the_mass_cancel_of_its_own_market`.
