# A seat was handed to a peer that could not sign

**Found by** an independent test of the operator's tools.

**How it showed.** With one member down, a new key started on a copy of the seat's data directory. The handover went through, and the group stopped.

**Cause.** A peer on a copy signs nothing until all three others answer. `member approve` checked only its key and seat.

**Fix.** The status has `has_lost_data`, and `approve` does not count such a peer as running. It fails with the cause, and the approvals stand. With the three others up, the handover goes ahead as before.

**Cost.** That operator must empty the directory, or wait for the absent member.

**Test.** `a_seat_does_not_go_to_a_copied_disk_while_a_member_is_down` in `crates/cli/tests/voting/mod.rs`.

**Not chosen.** Trusting a copy under a new key. The directory cannot show that this key has never signed elsewhere.
