# A key that joined a new asset lost the use of its seat

**Found by** an independent test of listing.

**How it showed.** Two keys that held BTC seats by handover were also given for TIN. Their operators could then give no command, so BTC could not halt a market.

**Cause.** The check of a newcomer knew only first members. `find_seat` then took the key's place in TIN to contradict its config.

**Fix.** `asset propose` and `asset approve` refuse a key that holds any seat. If one has joined all the same, the seat that a config names stands.

**Cost.** None.

**Test.** `a_key_that_a_handover_seated_founds_no_asset_and_keeps_its_seat_if_it_has` in `crates/cli/tests/voting/mod.rs`.
