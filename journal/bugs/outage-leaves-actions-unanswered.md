# After an outage between sites, actions had no outcome for minutes

## Found

By an independent test of the core (`outage-leaves-actions-unanswered`). Format 3 did not have it. It came with the window of [kb13-overload](kb13-overload.md).

## How it showed

Forty peers in three sites 80 ms apart took 1,200 actions a second, and two members of the busiest group paused for 30 s.
72 s after they woke, 681 to 7,807 actions had no outcome, cancels among them. Format 3 answered each within 37 s of sending.

## Cause

The backlog drew `overloaded`, so the Rust client followed it up through its window. That widens while answers take under 200 ms more than twice the quickest.
But the quickest was taken over every job, even those that wait for no commit, such as a fetch or a copy whose work an earlier one had done.
A log of the window showed 1 to 3 ms, while follow-ups took 300 to 550 ms. So hardly any was prompt, the window stayed at 8, and it served about 20 a second with 4,000 waiting.

## Fix

The quickest is now that of requests that were answered at their only copy, which have waited for a commit. Until there is one, any request counts.
In the same run it is 185 ms, and the window passes 280 within 5 s.

Side by side on six cores, the old rule left 2,282 actions with no outcome. The new one left none, and those sent in the outage waited at most 36 s.

Python's line does not go by how long answers take, so it has no such measure to get wrong.

## Cost

None was seen. These are single runs of `stress-kb13-surge`, in a `quick` build:

| | Longest lock, s | Takers failed in each 5 s after, % | Actions with no outcome at the end |
|---|---|---|---|
| Before | 6.1 | 59, 13, 0 | 65,403 |
| After | 5.9 | 7, 0 | 0 |

## Test

`a_backlog_drains_quickly_from_a_far_group_though_its_history_is_near` in `crates/client/tests/outcomes.rs`. Without the fix, 129 of its 1,001 orders have an outcome.
