# A crowded group forgets what its client ids did

**Open** in the ledger.

**Found by** reading [entry 358](../358-client-ids-at-the-peak.md).

**How it shows.** Past a million named orders a day, a retry gets `retry_too_old` from 60 s on, in place of its answer. Past 8 million, so can an id that was never used. That answer means "unknown", so nothing false is said and nothing runs twice.

**Cause.** A day of the peak is 864 million ids, which no ledger in memory can keep exactly.

**Mended in Python's orders.** Rust already searched the account's history after that answer. Python's `create_order`, and so CCXT's, now does too, for up to 5 s, and gives the first try's order. The test is `test_a_late_repeat_neither_runs_nor_is_called_failed`. Its takes and sweeps do not, nor does HTTP. A search that finds nothing still leaves the outcome unknown.

**Not tried.** Entry 358 weighs a table on disk and a shorter entry. The first is the only fix, and adds 50 GB to every checkpoint. The second only moves the first limit.

**Tests.** Expected to fail: `known_issue_a_crowded_group_soon_forgets_a_retrys_answer` and `known_issue_a_crowded_group_takes_a_skipped_client_id_for_a_used_one`.
