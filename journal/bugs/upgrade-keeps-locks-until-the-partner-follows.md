# A fill that crossed an upgrade kept its locks until its partner had upgraded

**Partly fixed:** for fills of format 6 and later, which [go on with their panel](../901-a-panel-that-outlasts-formats.md). Two cases are open for those of formats 4 and 5, whose networks now upgrade with a stop.

**Found by** reading the upgrade's limits, and then shown on real peers by an independent test.

**How it showed.** EUR's group was cut off with a fill open when its time came. Every group then ran and reached the others, but the buyer's funds stayed locked while BTC's kept the old format.

**Cause.** The formats shared no wire, and a carried fill waited for every party's notice.

**Fix.** The upgraded group [hears the late one, and has it end the fill](../500-one-wire-for-two-formats.md). Two groups that reach each other end their fill, whichever has upgraded.

**What is open.**

- An upgraded group that reaches a quorum, but not its partner, keeps its locks. The old panel may have decided for the partner. Format 5 exports no case, so an upgraded panel group has forgotten what it accepted, and a new appeal could decide otherwise. A patch cannot add rows, since mates that run the release must sign the same hash.
- A fill of three or more groups with mixed stances can wait while two of them keep the old format, if that no longer has a quorum. The upgraded ones cannot concede, since their rows do not say whether they had made a mark to commit. Nor can they urge two: one could abort while acceptances are on their way to the other.

**Sweeps used to wait for their last group too.** Now the last is urged, once some party has given up and none has shown a certificate. Whoever aborts tells all. And the home certifies as soon as all are Ready.
That had split a fill in the model, since a party that has the certificate leaves its Ready out of its notice. So a Ready party that has seen no refusal now waits for its Ready home.
The model found two faults in the first form of this. A party urged an abort while it held a commit whose terms it lacked. And only the home told of an abort, though it may share no market with the last group.

**Tests.** In the ledger, `a_fill_ends_though_only_one_of_its_two_groups_has_upgraded`, `a_home_that_has_upgraded_settles_what_the_panel_of_the_old_format_committed` and `groups_of_different_formats_refuse_each_others_fills_and_lock_nothing`.
`a_sweep_that_crosses_an_upgrade_ends_while_the_old_format_has_a_quorum` first failed, since a refusal did not count for its group's pairs.
The model's `upgrade` checks, and on real peers `groups_that_upgrade_early_end_their_fills_and_serve_their_traders`.
`the_panel_ends_a_fill_that_crosses_an_upgrade` and `a_sweep_that_crosses_an_upgrade_ends_while_half_of_the_groups_have_upgraded` were expected failures until format 7. `known_issue_the_panel_cannot_end_a_fill_from_format_5` is one.
`a_sweep_that_crosses_an_upgrade_ends_without_waiting_for_its_last_group` was one, and now passes.
