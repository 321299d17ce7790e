# A broker with no seat lets one asset's outage stall other markets

**Fixed.** A tester found it with `door7-seatless-outage-stalls-sound-market`.

**How it showed.** GOLD froze, and a client kept asking such a broker for GOLD's book. Now and then its orders in BTC/EUR took 1.5 to 4.5 s in place of 20 ms.

**Cause.** `Repeats::note` in `api/src/upstream.rs` [blamed the peer](seatless-broker-keeps-a-session-at-a-bad-peer.md) for any message that was repeated after 3 s, even one that no peer can answer. The session was closed, and that peer avoided. So all sound peers were avoided in turn, and the frozen ones were then dialled first, for 1.5 s each.

**Fix.** Such a repeat now only has the broker read that group's health itself, by any of its peers. It blames the session's peer if that read is answered. The session goes on meanwhile.

**Cost.** One read every 3 s for each session and silent group. A bad peer is left later by that read's time. A session can still move once as an outage ends, or if a caller repeats a request to a group that answers.

**Tests.** Python's `test_a_seatless_broker_keeps_a_session_while_one_group_is_down`, which was an expected failure. `test_a_broker_with_no_seat_moves_a_session_from_a_peer_that_censors` still passes.
