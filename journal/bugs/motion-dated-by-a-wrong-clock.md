# A halt had "3 of the 3" motions, and the market traded on

**Found by** an independent test of the operator's tools.

**How it showed.** With one voter's clock two days behind, all three `market halt` commands succeeded, and a buy then filled.

**Cause.** The command dated the motion, and counted supporters, by the peer's clock. The ledger goes by group time. A clock that was ahead made a motion stand too long.

**Fix.** The status tells group time, and the commands go by that. A quiet group's time stands still, so they first send a read if it is over 30 s from the clock. A motion that turns out misdated by over a minute is signed again.

**Cost.** One read in a quiet group.

**Test.** `a_motion_counts_though_its_members_clock_is_days_off` in `crates/cli/tests/voting/mod.rs`.
