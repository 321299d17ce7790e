# Wrong clocks at a start threw a group's time ahead

**Partly fixed.**

## Found

KB18 was read from the code. An independent test of the panel showed it, with the script `panel-kb18-group-time-thrown-ahead`.

## How it showed

A group started a day ahead while the other was down. Its time stayed there, an offer with an hour left was gone, and new ones were refused as expired.

## Cause

With fewer than two answers in 2 s a member believed itself. Without another clock, a long outage and wrong clocks look alike.

## Fix

It keeps waiting, and asks all groups in turn. Members of its own group whose clocks are settled count as witnesses too, so one or two can restart in a quiet group that is cut off. A new group does not wait, since it has no orders to lose. `status` names the wait.

A member sets its own clock aside only on the word of its own group, or of more groups than may be over-faulted, and at least two (`Jury`). Before, one over-faulted group could hold its time back, if no other was in reach.

## Cost

A whole group that starts over 10 minutes after its last commit does nothing until two members of another group answer. If its own clocks are wrong, it waits for several groups, or until they are mended. If all others are gone for good, its operators set `trust_clock`. A network of one group, or one whose groups are all wrong alike, has no other clock to ask.

## Test

`a_start_far_ahead_waits_for_two_clocks_of_one_group` and `a_clock_yields_only_to_its_own_group_or_to_more_groups_than_may_be_over_faulted` in `crates/replica/src/order/wall_clock.rs`, and `g5_a_start_after_a_long_silence_needs_other_clocks` in `crates/replica/src/tests/scenarios.rs`.

## Two more ways

In a network of two groups, a member set its clock aside on the other one's word, though that may be over-faulted. It now waits there until its own clocks are mended. That costs time, where a time that is held back keeps expired keys alive.
A witness's answer also counted for ever, so a clock that had once been wrong could second a liar later. It now counts for two minutes.
The tests are `a_clock_does_not_yield_to_the_only_other_group` and `a_time_that_was_told_long_ago_does_not_second_a_liars` in `wall_clock.rs`.

## Tried, and left

Going on from the old group time until a witness comes. The group would serve, but treat expired offers as live.

**A test that this cost.** `a_group_whose_clocks_are_a_year_ahead_keeps_the_true_time` had one of two groups restart a year ahead and still serve. That group cannot tell its own wrong clocks from the other's lie, so it now waits. That scene is unchanged in `known_issue_one_of_two_groups_that_restarts_a_year_ahead_serves_nothing`, and the plain test has it with three groups.
`a_start_far_ahead_goes_by_the_witnesses` has three groups for the same reason. A second reader agreed that both are as strict but for that cost. 
After a mere restart a member now [recalls its time](../746-what-a-peer-must-learn-at-its-start.md), so only a group whose machines have rebooted waits. That cannot be mended. Let its clocks show a year more than the other group's. Either a year has passed and the other lies, or its own are wrong. Its disks and all that it hears are the same in both. Going by the other keeps expired keys alive in the first, and going by its own ends every offer for good in the second.
