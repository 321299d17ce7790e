# Wrong clocks at a start threw a group's time ahead

## Found

KB18 was read from the code. An independent test of the panel showed it, with the script `panel-kb18-group-time-thrown-ahead`.

## How it showed

A group started a day ahead while the other was down. Its time stayed there, an offer with an hour left was gone, and new ones were refused as expired.

## Cause

With fewer than two answers in 2 s a member believed itself. Without another clock, a long outage and wrong clocks look alike.

## Fix

It keeps waiting, and asks all groups in turn. Members of its own group whose clocks are settled count as witnesses too, so one or two can restart in a quiet group that is cut off. A new group does not wait, since it has no orders to lose. `status` names the wait.

## Cost

A whole group that starts over 10 minutes after its last commit does nothing until two members of another group answer. If all others are gone for good, its operators set `trust_clock`. A network of one group, or one whose groups are all wrong alike, has no other clock to ask.

## Test

`a_start_far_ahead_waits_for_two_clocks_of_one_group` in `crates/replica/src/order/wall_clock.rs`, and `g5_a_start_after_a_long_silence_needs_other_clocks` in `crates/replica/src/tests/scenarios.rs`.

## Still open

If the only group that a starting member reaches is over-faulted, it can show an old time. After 2 s the member goes by that, against its own right clock, until a sound group answers (G5).
The expected failure is `known_issue_a_right_clock_yields_to_the_only_group_in_reach_though_that_is_over_faulted` in `wall_clock.rs`.

## Tried, and left

Going on from the old group time until a witness comes. The group would serve, but treat expired offers as live.
