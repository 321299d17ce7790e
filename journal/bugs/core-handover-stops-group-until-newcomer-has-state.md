# A change of key stopped a group that had one member down

**Found by** an independent test of the core (`core-handover-stops-group-until-newcomer-has-state`).

**How it showed.** With seat 3 down, seat 1 got a new key, and every `approve` succeeded. The group then answered nothing for 30 s, while the newcomer fetched 100,000 offers at 2 Mbit/s.

**Cause.** A candidate counted towards the next quorum once its process was seen. But it can fetch nothing until it has the seat.

**Fix.** `member approve` no longer counts a new key as running, so the ledger waits for all three members that stay, and trading goes on. A peer that moves with its key and disk counts as before.

**Cost.** While one member is down, another's key changes only once that one is back or replaced, or with `--allow-pause`. That is for a key that has leaked. The script now stops at the refused `approve`.

**Narrowed.** That first refused for every ledger, and so broke format 3's documented steps even where the pause is a second. The script `order-outgoing-member-dropped-too-soon` showed it.
A new key now counts as before while the ledger has at most 10,000 rows (`state_is_small` in the peer's status). So a rehearsal on a small network does not show the refusal.

**Test.** `a_handover_that_would_pause_the_group_needs_an_operators_word` in `crates/cli/tests/handing_over/mod.rs`.

**Not chosen.** Letting a candidate fetch the state first. It would show every account to a firm that may never get the seat, and needs links outside the four seats.
