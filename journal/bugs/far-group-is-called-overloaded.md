# An idle group on a slow link was called overloaded

**Fixed.**

**Found by** an independent test of the core. Format 5 has it too.

**How it showed.** With 400 ms each way between a broker and an idle group, one Python client listed its orders twice a second. 43 to 91% of the calls failed.

**Cause.** Two fixed limits met. A broker took no more than 400 ms for a calm group's wait, so distance counted as a queue and the window for reads stayed narrow. `/v1/newcomers` gave up after 2 s in that line, and the client's retries lengthened it.

**Fix.** After an answer that slow, the broker pings the group. Pings pass its queues, and the nearest member's counts, so one liar cannot widen the window. A round trip of over 400 ms is added to the calm wait. `/v1/newcomers` waits as long as any read.

**Weighed.** Lifting the 400 ms alone would let a broker that starts during an overload take that for calm.

**Cost.** Up to four pings for a slow group, at gaps that grow to 32 s. With too few founders in reach, `/v1/newcomers` fails after 5 s, not 2.

**Test.** `an_idle_group_that_is_far_away_has_room_for_heavy_reads`. On real peers 30 of 30 calls pass at 400 ms and at 640 ms, where 13 of 30 did at 400.
