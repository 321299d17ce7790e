# A call that had to wait changed places with a stop

**Found by** reading, and by an independent test on real peers.

**How it showed.** A cancel-all ended a quote that was called for after it, or an earlier order rested after a confirmed cancel-all. With CCXT's defaults, that happened in 10 rounds of 10.

**Cause.** Python took a call's sequence number when it came to sign. Before that, a call might wait for CCXT's limiter, look up an asset or a market, or be refused by a delisted market and start again. Rust's `cancel_all_in` also took its number after its look-up.

**Fix.** Each public call takes its number as it begins, and keeps it. As in Rust, the orders between two stops share one, so they can still share a request. It costs no message.

**Tried.** At first only a call that started again kept its number. That left out the limiter, and a batch that meets a successor.

**Test.** `clients/python/tests/test_coverage.py`, `test_calls_keep_their_order_when_they_meet_a_successor_or_wait_for_a_turn`, and in Rust `a_stop_that_must_look_its_market_up_spares_a_later_order`.
