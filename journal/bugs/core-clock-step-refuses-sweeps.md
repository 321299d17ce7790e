# After a step of one group's clocks, sweeps were refused as too late

**Found by** an independent test of the core (`core-clock-step-refuses-sweeps`).

**How it showed.** Once two groups were 34 s apart, every sweep whose home was the slower, and for which the faster also paid, was refused as `too_late`.

**Cause.** The other payer held the home's admit-by time against its own clock. It needs some bound, since it remembers a filled sweep only until then.

**Fix.** `Rule::HeardClocks`. It also funds a sweep while the home's own time is in bounds, if that is at most 10 minutes behind, and remembers a filled one for that much longer. The sweep must cite a height under rules 4, or one that filled before the upgrade could be funded again.

**Cost.** An over-faulted home can run a sweep up to 10 minutes late, once and within its limits, unless its owner has stopped it.

**Test.** `market` `clocks::a_sweep_fills_though_a_group_that_pays_is_minutes_ahead_of_its_home`.
