# A late repeat ran again in a crowded group, or was called refused

**Found by** a load test with a client id on every order, and by reading the clients.

**How it showed.** Once a group had 8 million ids, a dated order kept its id for a minute. A later repeat with no date traded again.
One with the date got `retry_too_old`, which every client reported as a plain refusal, though the first try may have traded.

**Cause.** The ledger kept nothing of such an id. The clients took a refusal of one try for that of the action.

**Fix.** The ledger keeps [a hash or a range](../358-client-ids-at-the-peak.md) for a day, and refuses what may be a repeat. Clients report that as an unknown outcome.

**Tests.** `market` `crowded_ids::counted_or_dated_ids_take_no_bond_and_no_repeat_runs_for_a_day`, and Python's `test_crowded.py`.
