# In a crowded group another action took an order's client id

**Found by** reading, in [entry 720](../720-where-the-manual-contradicted-itself.md).

**How it showed.** A minute after an order had filled, a transfer or cancel-all ran under its id. The order's retry then got `client_id_used`, which calls it safe to sign under another id. So it could trade twice.

**Cause.** Only orders were checked against hashes and ranges, and only if nothing else held the id.

**Fix.** Every action is checked against the hashes. An order that fits a range gets `retry_too_old`, even if another action holds its id now.

**Open for ranges,** past 8 million ids a day. A range cannot tell a used id from a new one, and one kind stands for all of a key's ids of one length. To heed it would refuse that key's new stops and payments for up to two days. So another action can still run there, though no order runs twice by it.

**Tests.** In `market` `crowded_ids`: `no_other_action_runs_under_an_id_of_which_only_a_hash_is_kept` and the two after it. The last is expected to fail.
