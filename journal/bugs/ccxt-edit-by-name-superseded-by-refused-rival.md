# A sound CCXT edit by name failed because another was refused

**Found by** an independent test of the fixes to the clients (`ccxt-edit-by-name-superseded-by-refused-rival`). It came with [the fix](lead-ccxt-rejected-retry-then-trades.md) that was being tested.

**How it showed.** A funded edit took 0.4 s to reach its broker. An unfunded edit of the same name overtook it and was refused. The funded one then raised `OperationRejected`, and the order kept its old price.

**Cause.** All edits by name of one order share a client id, so the ledger takes them for tries of one action, and refused the older as `superseded`.

**Fix.** `named_edits.py` signs such an edit again, within its 16 tries, and the new try cites the refusal. Only a call that is still waiting does that, and it reports the result. The try of a call that has timed out, been cancelled or died with its program stays barred.
An order can be replaced only once, so two edits cannot both run. That does not hold for [other actions](sound-order-superseded-after-refusal.md).

**Cost.** One more round trip for the edit that was overtaken.

**Test.** `test_refused_retry.py` `test_an_edit_by_name_runs_after_a_later_one_has_overtaken_it_and_been_refused`.
