# Asking again gave another call's outcome

**Found by** an independent test on real peers, with one group paused for 10 s.

**How it showed.** `submit(error.request)` for a transfer that had paid gave `[InsufficientFunds, Answer]`. The first was another call's, and says that it is safe to sign anew.

**Cause.** Python [merges calls](../387-merging-pythons-calls.md), so an error's request holds their actions too.

**Fix.** Each error has its own copy of the request. The client remembers which actions its last 65,536 such copies stand for, and `submit` gives only those. Any other client gives all, each with its id.

**Test.** `test_asking_again_gives_a_call_only_its_own_outcome`.
