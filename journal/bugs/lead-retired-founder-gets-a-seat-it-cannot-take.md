# A retired founder was given a seat that its peer could not take

**Found by** an independent test of older reports' leads (`lead-retired-founder-gets-a-seat-it-cannot-take`).

**How it showed.** The founder of BTC/3 was replaced, and later approved for BTC/2. The handover was made, but its peer refused to start, which left the group three members.

**Cause.** A peer ties a founder's key to its seat in the genesis file. `member approve` looked only at who holds the seats now.

**Fix.** `approve` refuses a founder's key for any other seat, and asks for a new key.

**Cost.** None. Such a firm runs `member new`, as any newcomer does.

**Test.** `a_retired_founder_is_refused_another_seat` in `crates/cli/tests/handing_over/mod.rs`.
