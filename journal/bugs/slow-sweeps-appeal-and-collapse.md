# Slow sweeps appealed to the panel, and that collapsed the network

**Partly fixed.** The cause is gone in the simulator and the engine's tests. It has yet to be shown on real peers.

**Found by** a tester, on forty machines and with `stress7-slow-sweeps-appeal-and-collapse`. With no fault, two thirds of takers failed and funds were locked for 14 to 21 s.

**Cause.** Every participant of a late fill appealed by the clock alone. Marks and Decideds came to several times all other traffic, and made more fills late.

**Fix.** [An appeal waits](../1531-appeals-wait-for-the-slow.md) for a partner that is only slow, and [new sweeps are refused](../1530-slow-is-not-out-of-reach.md) while one of their groups is behind.

**Cost.** A partner that talks and stalls holds a lock for longer, and [one that then outbids](partner-that-feigns-slowness-and-outbids.md) for over 10 s.

**Tests.** `commit` `slowness::slow_sweeps_end_with_no_appeal` and `a_partner_that_talks_and_stalls_holds_no_lock_for_ten_seconds`, and `sim` `drill::lateness`.

**The script.** Its one run since failed, with a lock of 15.6 s. That was a debug build on five cores of a machine with a load of 200 on 32. It made 8,981 fills where the release makes over 30,000, so it shows neither the bug nor the fix.
