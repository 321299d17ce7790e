# In a crowded group another action took an order's client id

**Fixed.**

**Found by** reading, in [entry 720](../720-where-the-manual-contradicted-itself.md).

**How it showed.** A minute after an order had filled, a transfer or cancel-all ran under its id. The order's retry then got `client_id_used`, which calls it safe to sign under another id. So it could trade twice.

**Cause.** Only orders were checked against hashes and ranges, and only if nothing else held the id.

**First fix.** Every action was checked against the hashes. That left ranges, past 8 million ids a day. A range cannot tell a used id from a new one, and one kind stands for all of a key's ids of one length. To heed it would have refused that key's new stops and payments for up to two days, and an exact table is 50 GB at the peak.

**Fix.** Orders have ids of their own, so no other action can take one, in any group. That changes the rule: in a group with room, a transfer under an order's id used to be refused, and now runs. Nothing relied on that refusal, since neither can be a retry of the other. A crowded group also stops answering `retry_too_old` to a payment whose id an order had.

An order's name is the old one with one bit changed. So an import moves old ids with no need of their texts, and the hashes stay as they are. Old rows do not say which ids of the last minute were orders', so those are kept as both.

**Tests.** In `market` `crowded_ids`: `an_orders_id_is_its_own_however_the_group_keeps_it`, which fails without the fix, and the two after it.

**A fault of the compiler.** That bit was first changed in place, by `fn of_order(mut self)`. At `opt-level = 1`, which tests use, Rust 1.95.0 then let a second call on the same `Copy` value see the first one's change. Eight lines showed it, and levels 0 and 3 were right there.
