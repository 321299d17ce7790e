# One faulty member kept inputs waiting for 269 ms

**Found by** the simulator, at seed 32004605: once in about 10,000 fresh seeds.

**How it showed.** On links of 10 ms with 20 ms of jitter, one member bloated a block and then crashed. A sound member's inputs waited 269 ms for a block, against a limit of 250.

**Cause.** Traced with a line printed for each block and fetch. The others waited 105 ms for the crashed member and called the spare. The blocks that it lacked were too large to send unasked, so it fetched them.
A first answer holds 64 KiB, and the bloated block filled it. The last 6 KB took a second round trip, for which the group stood still for 55 ms more.

**Fix.** A spare that wakes asks its caller for up to 512 KiB, unless that member's answers have been slow.

**Cost.** On a link that has just become slow, that one answer may be late, and is then asked for again in small parts.

**Test.** `replica` `g7_a_waking_spare_gets_a_few_full_blocks_in_one_round_trip`. Without the fix three full blocks add 87 ms to its failover, and with it nothing. The seed is no test, since any change moves its timing.

**What is left.** A failover still takes the wait for a slot and two round trips, which on these links is within 40 ms of the limit. A spare that lacks more than 512 KiB needs a further round trip.
