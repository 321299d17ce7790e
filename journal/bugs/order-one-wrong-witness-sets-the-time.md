# One slow clock in another group set a group's time

## Found

By an independent test of ordering, recovery and handovers, with the script `order-one-wrong-witness-sets-the-time`.

## How it showed

A group with right clocks started an hour behind, and filled an offer that had expired.

## Cause

A member went by the second highest of all answers, which of two is the lower. It also asked only three members of a group, and mixed two groups' answers, so one wrong clock in each counted as two witnesses.

## Fix

Answers are kept by group, and all four members are asked. A member's own clock is overruled only by two of one group that agree within 2 s, or by one that lies between two others. See also [KB18](panel-kb18-group-time-thrown-ahead.md).

## Cost

A member with a wrong clock now always waits 2 s before it goes by others'.

## Test

`one_slow_witness_does_not_set_the_time_of_a_new_group` in `crates/replica/src/order/wall_clock.rs`.
