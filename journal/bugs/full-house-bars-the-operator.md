# Clients could keep an operator from voting

**Found by** an independent test of the operator's tools.

**How it showed.** With `sessions` used up on two members, their `market halt` got "overloaded", and `status` said that fewer than three members worked.

**Cause.** Operators came in as clients. `status` took a refusal for absence.

**Fix.** A command that is turned away dials again, proves the peer's own key, and gets one of eight sessions kept for that. `status` names a full member as such, and tries the group through the others. It fails if no working member has room.

**Cost.** Eight more open files at most.

**Test.** `operators_vote_and_status_passes_while_two_members_have_no_room_for_clients` in `crates/cli/tests/voting/mod.rs`.

**Not chosen.** Room for loopback: a proxy's clients come from there. Always proving the key: a peer of format 5 does not know that greeting.
