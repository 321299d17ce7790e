# A seat is handed to a peer of another format

**Fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** With one member down, three approved a peer of format 6 for a group of format 5. The group stopped.

**Cause.** The two formats share a wire, so `approve` found the peer running. Mates link only under the same rules.

**Fix.** `approve` does not count a peer of another format as running.

**Test.** `beside_a_member_that_is_down_no_seat_goes_to_a_peer_of_another_format`.
