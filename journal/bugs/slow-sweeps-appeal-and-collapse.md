# Slow sweeps appealed to the panel, and that collapsed the network

**Partly fixed.** The collapse is gone in the simulator, in the engine's tests and [on forty machines](../1640-format-8-on-forty-machines.md#other-loads-and-faults). Real peers on a starved host make more fills, but hold their locks for longer.

**Found by** a tester, on forty machines and with `stress7-slow-sweeps-appeal-and-collapse`. With no fault, two thirds of takers failed and funds were locked for 14 to 21 s.

**Cause.** Every participant of a late fill appealed by the clock alone. Marks and Decideds came to several times all other traffic, and made more fills late.

**Fix.** [An appeal waits](../1531-appeals-wait-for-the-slow.md) for a partner that is only slow, and [new sweeps are refused](../1530-slow-is-not-out-of-reach.md) while one of their groups is behind.

**Cost.** A partner that talks and stalls holds a lock for longer, and [one that then outbids](partner-that-feigns-slowness-and-outbids.md) for over 10 s.

**Tests.** `commit` `slowness::slow_sweeps_end_with_no_appeal` and `a_partner_that_talks_and_stalls_holds_no_lock_for_ten_seconds`, and `sim` `drill::lateness`.

On six quiet cores the script [passes three seeds of three](../1871-format-8-on-forty-machines-again.md#scripts-on-quiet-cores).

**It fails on a starved host, where locks are longer than before.** These are debug builds on five cores of a machine with a load of 100 on 32, one run each on one seed.

| | Longest lock, s | Fills | Takers failed |
|---|---|---|---|
| 0.7.0 | 10.9 | 12,459 | 78% |
| With the fix | **16.8** | 23,742 | 62% |
| 0.7.0, `--control` | 5.7 | 37,383 | 65% |
| With the fix, `--control` | **10.6** | 51,044 | 54% |

With a load of 200, the fix had 15.6 s and 8,981 fills.

Optimised builds showed no gain either. These are `timing` builds of `325c7de0` and `24c6c9fc` in turn, with three seeds, on six cores each of a host that other tenants were slowing. Both versions were far more starved than the script intends.

| | Longest lock, s | Fills |
|---|---|---|
| 0.7.0 | 7.2, 16.4, 11.8 | 10,637; 9,012; 17,086 |
| With the fix | 10.7, 13.8, 12.8 | 14,728; 8,615; 16,233 |
| 0.7.0, `--control` | 9.5, 6.3, 9.6 | 14,255; 44,007; 25,319 |
| With the fix, `--control` | **18.5**, 8.9, 8.3 | 11,045; 22,387; 54,213 |

So the wait has yet to earn its place on real peers. If forty machines show no gain, it should be undone, since it also brought [a late appeal](late-appeal-holds-a-lock-past-10-s.md).

**Not traced.** The likeliest cause is that a starved group takes its slow commits for stalls, and leaves them out of its clock. It then sees too short a queue, lets in too many takers, and appeals after its latest time.

**Tried.** [An earlier latest time, by group time](../trials/appeals-by-group-time.patch), gave the control 12.6 s and only 18,057 fills. So either earlier appeals hurt, or these runs are mostly noise. Group time for `Links::is_behind` is untried. First repeat the four runs on quiet cores.
