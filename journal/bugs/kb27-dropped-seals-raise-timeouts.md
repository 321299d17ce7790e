# A member that dropped seals could raise its victims' timeouts

## Found

By the simulator's `drop-seals` liar, and a review of the design (part of KB27).

## How it showed

A liar dropped a seal, and then passed on the answer to its second copy. Kept up, that stretched the wait before a broker tried another route to seconds.

## Cause

The broker timed such an answer from the first copy, so each sample was one timeout and one commit long, and the timeout is twice the mean.

## Fix

Such an answer is not timed, unless the last one like it came by another route; a group that is really slow is slow by each. A seal that is sent again goes by both other routes, within the 50 a second that hedges may have, since answers to plain requests prove nothing of a route for seals.

## Cost

A broker with only takers learns of a slower group one move of its route later.

## Test

`seals_that_one_route_drops_go_by_both_others_and_raise_no_timeout` in `crates/peer/src/broker/requests.rs`.

## Tried, and left

Timing no such answer at all would leave a broker whose takers had all become slow sending each of them three times, for good.
