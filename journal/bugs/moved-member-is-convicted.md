# Moving a member as the manual said convicted it

**Found by** an independent test of the operator's tools.

**How it showed.** `status` named the moved member as a liar for good.

**Cause.** The manual had the new peer start beside the old. A seat goes by its key, so both signed.

**Fix.** A peer first dials its seat's address, and waits while another answers there with its key. The manual says to stop the old one first.

**Cost.** A start takes up to 2 s longer where the peer's own address drops packets.

**Left.** An old peer that is paused or out of reach is not seen.

**Test.** `cli` `a_second_peer_with_a_members_key_starts_only_once_the_first_has_stopped`.
