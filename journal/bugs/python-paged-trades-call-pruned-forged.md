# Python's paged trades and retries failed where the other group had pruned a fill

**Found by** reading the code for more cases of [the same fault in `fetch_fill`](ops-pruned-fill-called-forged.md).

**How it showed.** Behind a proxy that serves a fill as such a broker does, `fetch_order_trades` logged it as `Forged`, and raised `Unavailable` at its timeout in place of `NotKept`.
A retry under a client id, whose first try made such a fill, raised `OutcomeUnknown` at its timeout in place of `AlreadyRan`.

**Cause.** `/v1/records` gives a fill with as much of its proof as is kept, and does not say why the rest is missing.

**Fix.** Both ask `/v1/fills` when some of the proof is left out. That gives the whole certificate or a denial, which is counted as for any other history.

**Cost.** One more call, only where the proof was incomplete.

**Test.** `test_pruned.py` `test_paged_trades_whose_other_group_has_pruned_them_are_not_kept` and `test_a_retry_whose_fill_the_other_group_has_pruned_is_told_that_it_ran`.
