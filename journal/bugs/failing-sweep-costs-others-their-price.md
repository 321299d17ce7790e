# A sweep that failed made others' orders pay more

**Found by** an independent reading of the rules.

**How it showed.** A sweep tied the ask at 100 and failed in another group. An ioc that came meanwhile paid 101, or got nothing.

**Cause.** A claim waited for a tie only if it would pay over 5% more, or was short in a sheltered market.

**Fix.** It waits for any tie that it would pass. [603](../603-waits-that-cost-too-much.md) has the cost.

**Tests.** In `market`: `turns::the_first_sweep_that_fails_costs_no_other_order_its_price`.

**Left.** A sweep of several groups does not wait, and nobody waits over 1.5 s. Expected to fail: `known_issue_an_order_passes_a_tie_that_outlasts_its_wait`.
