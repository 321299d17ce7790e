# After a relisting, the ledger called a repeat another action

**Fixed, but for one case.**

**Found by** an independent test of the operator's tools.

**How it showed.** A reduction was repeated word for word after one relisting, and a sweep of two markets after five of each. Both got `same: false`.

**Cause.** The ledger keeps a hash of the first try, and restates the repeat in older markets to match it. It left reductions out, and tried only 32 mixes of a sweep's markets.

**Fix.** Reductions are restated. The markets of a first try were open together, so the search also undoes the listings one by one, newest first. That takes one hash for each listing, where all mixes would take their product.

**Left.** A sweep's home hears of no listing between two other groups. If such a leg's market is listed anew, the repeat runs nothing and names the first try, but is still called another action. No fix was built. A hash of amounts in place of markets would match, but the answer could not then give the first try's action, against which clients check it.

**Test.** `a_reduction_that_is_repeated_in_a_successor_is_a_retry` and `a_sweep_is_a_retry_however_often_its_markets_have_been_listed_anew`. `known_issue_a_sweeps_home_knows_no_relisting_between_two_other_groups` shows what is left.
