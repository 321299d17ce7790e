# A member just above its reserve was never ready, and did not say why

**Found by** an independent test of the core.

**How it showed.** It lacked a megabyte, had gigabytes above a large reserve, and said only that it was fetching.

**Cause.** Repair left five quarters of the reserve free, however large that was, and its wait had no words of its own.

**Fix.** The margin is at most 256 MiB, which is what the default reserve gives. `status` says how much must be free. With no margin, the log's growth would make a fetching member short.

**Cost.** None known.

**Test.** `peer` `a_large_reserve_does_not_keep_repair_from_free_space_and_status_says_what_would_do`.
