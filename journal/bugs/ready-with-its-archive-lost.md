# A member was ready with its archive lost

**Found by** an independent test of the operator's tools.

**How it showed.** Each member's archive disk was swapped for an empty one in turn, at 4/4 ready with nothing lacking. Commit 1 was then gone for good.

**Cause.** The files of an absent archive stay in the catalog, since they may come back, and readiness went by the catalog alone. Files that went in any other way were missed only by the scrubber's next pass, which can be days away.

**Fix.** A member is not ready while its archive is absent or hangs, nor afterwards until the store has counted its files. The scrubber looks at its directories every second, and lists them after a change. `status` says how to give a lost archive up.

**Cost.** Two threads wake once a second. A network share that drops out makes `/ready` fail meanwhile, though the member trades.

**Left.** For a second or two after files are deleted under a running peer, it still says ready. Damage inside a file is found only when that is read.

**Test.** `peer` `a_member_is_not_ready_until_its_archive_is_back_and_its_files_are_counted`. `store` `an_archive_that_comes_back_empty_has_its_losses_told_before_its_return` and `a_deleted_file_is_missed_before_the_scrubber_comes_to_it`.
