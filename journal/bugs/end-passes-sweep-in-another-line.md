# A cancel passed a sweep that waited in another market

**Found by** an independent test on real peers. It needs no fault.

**How it showed.** A sweep bought BTC for EUR and for USD, and waited in BTC/EUR's line. A cancel that was sent 200 ms later closed its offer in BTC/USD, and the sweep was refused, in 3 of 3 tries.

**Cause.** A sweep stands in one line at a time, and an end looked only at its own market's line and waiters.

**Fix.** J7: an end waits for every earlier claim that could take its offer, wherever in the group that waits.

**Test.** `market` `delays::no_end_passes_a_sweep_that_stands_in_the_line_of_its_other_market`.
