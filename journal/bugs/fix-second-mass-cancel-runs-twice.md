# The second of two mass cancels ran again after a kill

**Found by** an independent test of the fixes to the gateway (`fix-second-mass-cancel-runs-twice`).

**How it showed.** Mass cancels for two symbols of one asset both ran, and the gateway was killed. 50 s later it ran the second again, which ended a newer order. It reported 5 and 1 closed, for 2 and 3.

**Cause.** The [first fix](clients-fix-mass-cancel-runs-twice.md) counted every close for the first mass cancel of the asset.

**Fix.** A close of the session's own order counts for the first that covers its market.

**Cost.** None. A close names no market, so that of another program's order still counts for the first.

**Test.** `fix` `a_close_counts_for_the_mass_cancel_of_its_own_market`.

**Still open.** A second independent test showed that rest (`load-fix-mass-cancel-still-runs-twice`): if the second request closed only other programs' orders, it runs again. The gateway could look up each such order's receipt for its market; that was not built.
`known_issue_a_second_mass_cancel_that_closed_only_other_programs_orders_runs_again` is expected to fail.
