# An arming, or an order after an outage, cited nothing

**Found by** an independent test of citations, before their release.

**How it showed.** Once an account's switch had been set, every arming from `prepare --time` with no `--seen` was refused as `superseded`. The manual said that it needed none. This was seen on real peers.

Against the mock brokers, a `Core` that had not heard from a group lately did the same. It also signed an order with its old height if the group took over 2 s to answer, as in a short outage.

**Cause.** Signers asked what the ledger refuses for citing nothing, and the first arming of an account may cite nothing. Every later one must cite the last setting, unless it is a renewal.

**Fix.** `Request::needs_heights` is the one question that all Rust signers ask, and it counts armings. `prepare` then asks for `--seen`. A `Core`'s order waits for a height for as long as it could be admitted.
A request that holds a cancel, a stop or a sweep still waits 2 s at most.

**Tests.** `an_arming_waits_for_its_height`, `an_order_waits_out_a_short_outage_for_its_height`, and `an_offline_order_is_told_to_cite_a_height_and_an_offline_stop_needs_none`.
