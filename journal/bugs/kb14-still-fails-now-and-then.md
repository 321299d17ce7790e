# A failover between sites still failed takers now and then (KB14)

**The aborted fills are fixed. The limits that refused takers have since been [deleted](../310-a-window-before-signing.md), with their expected failure.**

Since then the script's five pauses have been tried once, at a fixed 3,000 actions a second on four shared cores. None of 15,847 takers failed, and the longest waited 1.2 s.

**Found by** running `stress-kb14-pause-refuses` again, and its drill with other seeds.

**How it showed.** In seven runs, 0, 0, 0, 0, 1, 217 and 394 of about 97,000 takers failed. On a busier machine 552 and 991 did, all as `fill_aborted`. The drill aborted one to seven fills with 8 of 24 seeds.

## Cause

Both causes lie where a commit's budget for claims (B2) meets a fill's time (C10). A fok walks past the offers that other fills hold. A failover leaves many of those, and makes commits few, so the budget runs out.

- **The drill.** A fok waited 1.5 s in a shelter. The commit that ended the wait had no room for it, so the next judged it as new and gave it 1.5 s more. Its fill has 3.5 s.
- **Real peers.** Claims stood in line for room for 1 to 2 s, with up to 700 in one market. No time was allowed for that, so their homes gave up after 2 s.
  When such a claim was a resting order's, its home [also gave up every later one](record-kb11-new-order-passes-resting.md) in the market. One late claim so aborted up to 1,300 fills.

## Fix

Both are part of `Rule::TimeToWait`.

- A wait in a shelter ends 1.5 s after the claim arrived. One that has waited does not go back in behind later claims.
- A claim that has stood in line for 250 ms gets the 1.5 s that any other wait adds.

A claim that had been given more time also waited for up to 1 s for a cross (M3). The line would then have kept itself long, so that now has a mark of its own, which a checkpoint keeps.

## Cost

A claim that stands in line costs one more message. If a partition meets it, its locks last 3.5 s in place of 2.

## Test

`sim` `failovers_on_long_links_abort_no_fill_that_waits_for_rivals` now runs twelve loads, and `market` has `a_wait_for_room_in_slow_commits_does_not_use_up_a_fills_time`.

## On real peers

These are `quick` builds on ten cores of a busy machine, at 18,600 actions a second.

| | Takers aborted, in each run | Refused as `overloaded` |
|---|---|---|
| Before | 552, 991 | None |
| With one wait in a shelter | 527, 68, 845 | 751, 0, 1,413 |
| With both fixes | None in ten runs | 1,195 and 881, and none in eight |

The middle row's build also wrote a trace. `stress-kb13-surge` still passes, with a longest lock of 6.6 s. Its slowest refusal took 92 s, so the wait to learn that an order never ran is as it was.

## Still open

One run with such refusals was traced, before the second fix. A broker believes two routes that say `overloaded`, and both did:

- The member that had paused before took 4 s to catch up. Its queue was seconds old meanwhile, so it limited itself to 1,400 actions a second. It kept that limit when the next pause moved routes to it, and refused orders with 30 inputs waiting.
- The other working member took nearly all the load through a stall of 1.1 s. Its queue passed the 4,700 inputs that the group had ordered in a calm second, and so counted as a surge.

The limit should not count the waits of a member that is catching up, but it is also what ends [a real overload](kb13-overload.md), where starved members fall behind too.

**Tried, and not kept.** Waits were counted only from the last moment at which the member was behind. Four alternating rounds on a quiet 32-core machine each ran the script three times at once, on eight cores each. The script chooses its rate by what it finds that the cores hold.

| Takers that failed, in each run | At 14,901 actions a second, of 78,000 | At 18,626, of 97,000 |
|---|---|---|
| As it is | 596, and none in six | 507, 512, 2,166, 28,852, 39,052 |
| With the change | None in seven | 51, 389, 751, 2,998, 18,249 |

It failed every run at the higher rate either way, and the spread is too wide to call it better. The reasons of these failures were not read. In the three worst runs the median wait was 13 to 23 s, so there the pauses set off a real overload.
`stress-kb13-surge` passed all eight runs, with no lock over 6.7 s. On ten cores of a busy machine, at `300ef26`, the script passed two runs of three, and 5,094 of 62,000 takers failed in the other.

`peer` `known_issue_a_member_that_has_caught_up_after_a_pause_refuses_what_it_could_order` shows the first, and is expected to fail.
