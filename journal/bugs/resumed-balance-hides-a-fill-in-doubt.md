# A resumed watch of a balance hides a fill in doubt

**Fixed.**

**Found by** a tester, with `clients11-resumed-balance-hides-fill-in-doubt`.

**How it showed.** A fill came into doubt between two watches. The second said nothing for as long as the cut lasted.

**Cause.** `watch_balance` took the doubts of its first read as told, though a caller with `after` is not given that read.

**Fix.** A resumed watch starts as if it had told of no doubts.

**Cost.** A caller that knew of the doubts is told of them once more.

**Limit.** `after` does not say what its caller had in doubt. If a doubt ends between two watches with no change to the account, the second says so only with the next change. That is from reading the code, and has not been shown.

**Test.** `test_a_resumed_balance_names_a_fill_in_doubt`.
