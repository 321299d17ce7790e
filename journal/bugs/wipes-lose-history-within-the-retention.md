# Wiping each member lost history that was within the retention

**Found by** an independent test of the operator's tools.

**How it showed.** With 12.8 MB under a retention of 16, the first 536 to 571 commits were lost at 4/4 ready.

**Cause.** Pruning leaves room for one file, and repair left room for three.

**Fix.** Both leave room for one. Members cut their files at different heights, so a newcomer now often wants a little that all have pruned. That is not counted as missing while its retention is nearly used.

**Cost.** Up to two more files are fetched.

**Left.** The room for one file is not refilled. A restart gives that up too.

**Test.** `store` `all_is_fetched_that_the_retention_would_keep`. `peer` `what_all_have_pruned_is_not_missed_by_a_newcomer_whose_retention_is_nearly_used`.
