# The audit could accuse a crowded group of reusing a client id

**Fixed.**

**Found by** reading the audit against the ledger ([journal 463](../463-the-last-seeds.md)).

**How it showed.** In the audit's own test, a cancel-all that took an order's id after two minutes was reported, though a million dropped requests had come first. It was not seen on real peers.

**Cause.** The audit holds a group to a whole day until it has counted a million ids. History drops most requests of owners with no funds (K9), and their ids fill the ledger's table too.

**Fix.** Each record that a `Passing` record lists as such a request counts as one id. That errs towards the crowded group's rule, which the audit still checks.

**Test.** `requests_that_history_has_dropped_may_have_crowded_a_group` in the audit's client_ids.rs.

**A second bug,** found by a reading of that fix. The count never fell, so one flood put the audit on the weaker rule for good, and for ids from before the flood too. It now counts open orders and the last 30 hours, which is as long as a ledger holds an id. It excuses only an id that began or ended in a crowd. The test is `a_crowd_excuses_no_id_from_before_it_or_from_after_it_is_forgotten`.
