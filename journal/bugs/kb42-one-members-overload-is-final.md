# One member's `overloaded` was final

## Found

By a review of the design (KB42).

## How it showed

A member that answered others could refuse the traders of its choice, and their broker told them so at once.

## Cause

A broker believed one `overloaded` while any route answered, to spare an overloaded group the copies. It also counted refusals and not refusers, so a member that said any refusal three times used up an input's tries. And one member's word throttled all of the broker's clients.

## Fix

A refusal counts only from the route by which the input last went. `Overloaded` is believed once two routes have said so within a second. Until then the input goes by the next route, and a protective one tries all three. The usual route stays while it answers others. A broker throttles its clients only on the word of two.

## Cost

While one member is overloaded and the next is not, what the first refuses takes one more hop and is served. When both are, about one round trip of inputs a second is sent twice, and each refused cancel three times.

## Test

`one_members_refusal_is_not_final_and_a_cancel_tries_every_route` in `crates/peer/tests/peers/refusals.rs`.

## Tried, and left

Always asking a second member would double the traffic of an overload.
