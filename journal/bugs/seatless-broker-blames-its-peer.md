# A broker with no seat blames its peer for another group's outage

**Open.** A tester found it with `door7-seatless-outage-stalls-sound-market`.

**How it showed.** GOLD froze, and a client kept asking such a broker for GOLD's book. Now and then its orders in BTC/EUR took 1.5 to 4.5 s in place of 20 ms.

**Cause.** `Repeats::note` in `api/src/upstream.rs` blames the peer for any message that is repeated after 3 s, even one that no peer can answer. The session is closed, and that peer avoided. So all sound peers are avoided in turn, and the frozen ones are then dialled first, for 1.5 s each. No fix was tried.

**Test.** Python's `known_issue_a_seatless_broker_keeps_a_session_while_one_group_is_down`.
