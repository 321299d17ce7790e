# A switch that is not renewed passes an earlier order

**Found by** reading the rule (J7, J9), and then shown in the ledger's tests. It is open.

**How it shows.** An ioc that is placed 2 ms before a switch is due finds the offer gone, in a market with a delay of 200 ms. So a maker that renews at the last moment has a last look at the orders of that moment, once in each period.

**Cause.** Only a switch's setting waits behind earlier orders, so that it fires on time (O8). An expiry is exact too, but that is no fault: it is a term of the offer, and its maker has no later choice.

**What a fix needs.** The firing would have to be an end, and so come up to the delay and 3.5 s late. That breaks the switch's own promise. Or a renewal must come a whole delay before the switch is due.

**Test.** Expected to fail: `market` `ending_limits::known_issue_a_switch_that_is_not_renewed_passes_an_earlier_order`.
