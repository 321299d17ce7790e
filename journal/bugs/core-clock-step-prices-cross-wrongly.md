# After a step of one group's clocks, a cross traded at the later offer's price

**Found by** an independent test of the core (`core-clock-step-prices-cross-wrongly`), and again by one of the fix (`ledger-clock-step-still-misprices-cross`).

**How it showed.** EUR's clocks stepped back by a minute. An ask at 60,000 had its receipt, and 5 s later a bid at 70,000 came to rest during a cut. They traded at 70,000.

**Cause.** A match tells the older offer by comparing times from two groups' clocks, even where the later one's group had been told of the earlier price.

**Fix.** `Rule::HeardClocks`. A group keeps the latest time that it has heard from each other. Every offer is dated after that, by 10 minutes at most. The first fix dated only those that crossed the known price, which leaves out an offer that a sweep holds.

**Cost.** Two offers of which neither group had heard are still ordered by the clocks. Nothing else can order them. Under such a skew, the slower group's offers have a `placed_at` that is late by up to the skew.

**Test.** `market` `clocks::an_offer_that_crosses_a_known_price_is_the_newer_whichever_clock_is_ahead` and `an_offer_is_newer_than_one_that_a_sweep_held_whichever_clock_is_ahead`.

**Not chosen.** Correcting by the skew at the time of the match. A clock that has stepped back runs at half speed, so the skew changes, and a late message looks like a slow clock.
