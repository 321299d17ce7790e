# A seatless broker with a slow clock called a good pass bad

**Found by** a second reader, and shown on real peers. It is fixed, and was never released.

**How it showed.** With the broker's clock 90 s slow, an owner's history got 403 `bad_pass` until some other call had read that group.

**Cause.** The broker signs each message over to a peer for a minute at most. Until it has heard a group's time, it goes by its own clock.
A client that signs with a key asks the time when it is refused, and tries again. One that relays a pass did not.

**Fix.** It now does so too, unless it knows the time already. A pass that is itself bad is still refused.

**Test.** `cli` `operating` `a_seatless_broker_whose_clock_is_slow_serves_a_good_pass`.
