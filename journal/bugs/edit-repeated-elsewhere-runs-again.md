# A CCXT edit that another machine repeats runs again

**Open.** It is what [an earlier fix](ccxt-repeated-edit-by-name-runs-again.md) left.

**How it shows.** An edit by `clientOrderId`, with no `editId`, loses its answer. The order is then reduced, and another machine repeats the edit. That replaces the order again, and undoes the reduction.

**Why no fix exists.** The repeat is the same call, on the same ledger, as that of a maker who wants those terms back. Only the first machine knows that its try had no answer. `editId` tells the two apart.

**Test.** Python's `known_issue_an_edit_that_another_machine_repeats_runs_once`.
