# The simulator excuses a group only during its outage

## Problem

A group with any outage in a seed was excused for all of it. Its locks were timed only from the seed's last healing, its answers not at all, and it could refuse orders at any time. Races were judged only in seeds with no fault.
The surge tests called every group disturbed until their end, so they did not bound locks during the surge at all.

## Choice

The plan keeps each outage's span.

- A lock or an answer gets 10 s from the first moment at which its group has its partners, or a quorum, in reach for that long.
- A refusal for load or reach needs an outage between 5 s before the action's first try and its end.
- A race must have its winners also while members lie or fail, if its offers were there in time.
- A surge may have no lock of over 10 s.

## What that showed

The new rules failed about one seed in 200 at first. Each that was traced was a fault of the new check:

- A repeat gets its first try's refusal, long after the outage.
- A member's fault can hold a racer back until a latecomer has had the offer.

One older rule was wrong too. A client that has yet to get its first lease believes no answer, so it needs over half of the groups, and not only its action's.
And under `succession`, the checks of stops and keys overlooked all that a client had done before it was started afresh.

## Still excused

- A stall of over 250 ms, in a group that has any outage, since members report only their longest.
- A racer's wait, in a seed with any fault.
- An answer whose signer or group has a wrong clock, and the fetching of a certificate while one of its groups is out.
- A group that joins or is over-faulted, and all groups under `succession`, until the seed's last healing.
