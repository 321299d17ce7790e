# A cancel passed a claim that was slower than the market's delay

**Found by** an independent reading of rule J7, and by the simulator's races against a member that trades.

**How it showed.** With the usual 50 ms, an order whose claim took longer lost its offer to a later cancel. With no delay, as in `dev`, a member could cancel on seeing an order open. Both kinds of market also relied on [words](../281-words.md): a false one held cancels for 500 ms, and liars in two groups could have true ones disbelieved.

**Cause.** A time stood in for knowing that earlier claims had come.

**Fix.** Every market is fenced, unless its delay is 0. [600](../600-every-market-is-fenced.md) has the choice and its cost.

**Tests.** In `market`: `fences::no_way_back_passes_an_order_that_had_opened_however_late_its_claim_is` and `words::a_market_that_was_founded_with_a_delay_depends_on_no_word`.

**A second form.** A fence gave up after 1 s, though a claim lasts 2 s. It now waits those 2 s, so a claim that comes later has failed already. An end's longest wait is still 4.5 s. The test is `fences::an_order_whose_group_is_silent_has_its_offer_or_fails_and_is_never_passed`.

**Cost.** While a market's other group is down, a cancel or a short switch takes 2 s in place of 1.
