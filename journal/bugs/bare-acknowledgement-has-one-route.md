# A bare acknowledgement had one route

**Found by** the outside checker, as "groups are in reach", twice in seed 6. A market was down for 3.5 s with no fault under way.

**The record.** One group said a message ten times, and the other answered each with a bare acknowledgement. None arrived. The first real message did, within 34 ms. In the run that we traced, both members of the usual route had been caught lying earlier.

**Cause.** Other routes stand in for what goes unacknowledged, and nothing acknowledges an acknowledgement. They also stand in when the other group's backup says that it has begun, but it says so only once. We did not find out why the usual route lost them.

**Fix.** A bare acknowledgement that says nothing new answers a repeat, so the first was lost. It goes by all three routes. A calm stream has none.

**Test.** In `peer`, `losses::routes_that_lose_bare_acknowledgements_*`.
