# After a relisting, the ledger called a repeat another action

**Fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** A reduction was repeated word for word after one relisting, and a sweep of two markets after five of each. Both got `same: false`.

**Cause.** The ledger keeps a hash of the first try, and restates the repeat in older markets to match it. It left reductions out, and tried only 32 mixes of a sweep's markets.

**Fix.** Reductions are restated. The markets of a first try were open together, so the search also undoes the listings one by one, newest first. That takes one hash for each listing, where all mixes would take their product.

A sweep's home hears of no listing between two other groups. So it keeps the ids of such markets in which its sweeps have traded, and tries those too. Only a real market can have a trade, which bounds that list. It does not cover a sweep that ran under format 5.

**Test.** `a_reduction_that_is_repeated_in_a_successor_is_a_retry` and `a_sweep_is_a_retry_however_often_its_markets_have_been_listed_anew`. Also `a_sweep_is_a_retry_though_a_market_between_two_other_groups_was_listed_anew`.
