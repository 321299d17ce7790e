# Asking again gave another call's outcome

**Found by** an independent test on real peers, with one group paused for 10 s.

**How it showed.** `submit(error.request)` for a transfer that had paid gave `[InsufficientFunds, Answer]`. The first was another call's, and says that it is safe to sign anew.

**Cause.** Python [merges calls](../387-merging-pythons-calls.md), so an error's request holds their actions too.

**Fix.** Each error has its own copy of the request. The client remembers which actions its last 65,536 such copies stand for, and `submit` gives only those. Any other client gives all, each with its id.

**That was not enough.** A review of the known limits showed that another client, or the same program after a restart, still gave a refusal beside the transfer that had paid.
Now the error's request itself says which actions are its call's. It keeps that when pickled, or saved by `postcard.encode`, and the table is gone. Such saved bytes have a prefix that only the Python client reads.

**Test.** `test_asking_again_gives_a_call_only_its_own_outcome`.
