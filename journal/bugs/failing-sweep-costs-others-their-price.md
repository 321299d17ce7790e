# A sweep that failed made others' orders pay more

**Fixed.**

**Found by** an independent reading of the rules.

**How it showed.** A sweep tied the ask at 100 and failed in another group. An ioc that came meanwhile paid 101, or got nothing.

**Cause.** A claim waited for a tie only if it would pay over 5% more, or was short in a sheltered market.

**Fix.** It waits for any tie that it would pass. [603](../603-waits-that-cost-too-much.md) has the cost.

**Tests.** In `market`: `turns::the_first_sweep_that_fails_costs_no_other_order_its_price`.

**A second form.** A sweep that ran out of time tied its offers for 2 s, and claims waited 1.5 s. They now wait 2.25 s (`nor_does_one_that_runs_out_of_time`).

**Left.** A sweep of several groups does not wait, since it holds offers elsewhere. If it died instead, one key's failing sweeps could have it refused; that was not built. Expected to fail: `a_sweep_of_several_groups_passes_a_tie`.
A tie whose fill is in doubt is passed too, like [any granted size](order-passes-size-that-comes-back.md). It can last as long as a partition.

## In format 8

In [the line](../1510-one-line-for-each-book.md) no sweep passes picks for a worse price: it waits or dies. The test passes, as `no_sweep_of_several_groups_passes_a_tie_for_a_worse_price`. No order passes a pick at all, and ends as `contended` once it has waited 2.25 s. A sweep can still [pass an older offer at the same price](sweep-passes-an-older-offer-at-its-price.md).
