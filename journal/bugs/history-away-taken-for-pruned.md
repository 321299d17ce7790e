# Three readers mistook history that is away

**Found by** an independent test of [that answer](ops-one-dead-member-bars-latest-trades.md) (`history-away-silences-fix-drop-copy`, `history-away-drops-python-fees` and `history-away-claims-called-no-longer-kept`).

**How it showed.** With one member dead and the others pruning, a new FIX drop copy reported nothing and logged nothing. Python gave purchases no fee, and a follower passed them for good. `claims` called claims no longer kept.

**Cause.** The drop copy ended its walk only at a denial. The other two took any end of history for pruning.

**Fix.** The drop copy starts if a kept commit shows that what is away is older than its start, and otherwise logs why it waits. Python's lists of the latest trades and of claims set `history_away`,
and a call that follows trades raises `HistoryAway`. `claims` gives the true reason.

**Cost.** A follower of old purchases waits for that member.

**Test.** Python's `test_a_fee_whose_keeper_is_away_is_not_passed_as_pruned`. `client` `history_whose_keeper_is_away_ends_a_list_but_is_never_skipped_by_a_follower` covers the dating that the drop copy uses.
`fix` `a_drop_copy_waits_for_history_that_is_away_only_if_that_may_be_from_its_time` covers its start, and `cli` `claims_whose_keeper_is_away_are_not_called_pruned` the command.
