# A certificate by the panel needs the group that is cut off

**Open.**

**Found by** an independent test of the clients (`clients-panel-certificate-needs-cut-off-group`). The script also fails on dd38be1, where it passes if the cut ends first.

**How it shows.** The panel decides a fill of two groups while its home is cut off, and the other group settles it. Until the cut ends, `/v1/fills/PLACE` and `.../certificate` give 503 or 504,
and Python's `fetch_fill` raises `Unavailable`. The fill itself stands. The command line got the certificate in the same runs.

**Cause.** The `Filled` record only cites the home's `Open`. A fetch goes to the group that wrote the record, and no other group's history has it. The settling group keeps
its copy in memory for 10 s, for answers, and fetches do not look there.

**Fix.** None has been tried. The settling group would have to keep and serve the `Open` with its own records.

**Test.** `known_issue_a_certificate_by_the_panel_needs_a_record_of_the_group_that_is_cut_off` in `crates/peer/tests/peers/panel.rs`, an expected failure.
