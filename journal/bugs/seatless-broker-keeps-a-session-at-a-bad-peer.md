# A broker with no seat kept a session at a peer that was cut off

**Fixed.** Found by an independent test of Python on the Rust core.

**How it showed.** Python listed only its firm's broker with no seat. The peer behind its session was cut off, or censored. No order or cancel ran for as long as that lasted, while the same broker's HTTP API answered.

**Cause.** The broker chose one peer for the socket's life, and verifies nothing in a session. That peer still answered pings, so the client never dialled again.

**Fix.** `api/src/upstream.rs`. If a caller still repeats a request or a read after 3 s, the broker ends the session, and puts that peer last for a minute. The client dials again, and gets another. The repeat is the client's own verdict on what it has verified, so the broker need decode no answer.

**Rejected.** Having the client hang up when it has waited. That would also cut off a slow honest broker with a seat, which has no other peer to offer. Giving each session any peer would lose the near one that `--via` names.

**Cost.** While a group was stopped, a session that waited for it moved every few seconds, until [a later fix](seatless-broker-blames-its-peer.md). A peer that withholds only history is not left, since a fetch may truly take long.

**Test.** `test_a_broker_with_no_seat_moves_a_session_from_a_peer_that_censors`.
