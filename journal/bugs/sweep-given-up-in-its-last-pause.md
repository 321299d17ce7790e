# A sweep was given up while it still had time to try again

**Found by** the ledger's test of rival sweeps, with more seeds than it usually runs.

**How it showed.** In seeds 371, 559, 721 and 1320, a sweep ended as `contended` after 3,855 to 3,874 ms, though it could retry for 4 s there (C5).

**Cause.** A sweep that dies stays away for twice as long as its attempt took. If that pause ended after its time to retry, it was given up at once.

**Fix.** Such a pause is cut short, so that it ends with that time. Seeds 100 to 1,500 pass.

**Test.** In `market`: `contests::no_rival_is_given_up_while_it_has_time_to_retry`.
