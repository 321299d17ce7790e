# A member was ready with its archive lost

**Found by** an independent test of the operator's tools.

**How it showed.** Each member's archive disk was swapped for an empty one in turn, at 4/4 ready with nothing lacking. Commit 1 was then gone for good.

**Cause.** The files of an absent archive stay in the catalog, since they may come back, and readiness went by the catalog alone. Files that went in any other way were missed only by the scrubber's next pass, which can be days away.

**Fix.** A member is not ready while its archive is absent or hangs, nor afterwards until the store has counted its files. The scrubber looks at its directories every second, and lists them after a change. `status` says how to give a lost archive up.

**Cost.** Two threads wake once a second. A network share that drops out makes `/ready` fail meanwhile, though the member trades.

**The last second.** For a second or two after files were deleted under a running peer, it still said ready. Each question about the status now waits for a look at the files that begins after it, on a thread of its own.
That is four `stat`s, and a listing if a directory has changed. If it takes over 0.9 s, as on an archive that hangs or perhaps with a million files, the answer is "not ready". Watching with inotify would miss a mount over the archive, and changes from another host.
The HTTP API kept a status for 200 ms, as a second test found. A caller now waits for a new one if the kept one says ready.

**Left.** Damage inside a file is found only when that is read.

**Test.** `api` `a_caller_is_not_told_ready_on_a_word_from_before_its_call`. `cli` `a_member_is_not_ready_from_the_moment_that_its_history_is_deleted`. `peer` `a_member_is_not_ready_until_its_archive_is_back_and_its_files_are_counted`. `store` `an_archive_that_comes_back_empty_has_its_losses_told_before_its_return` and `a_deleted_file_is_missed_before_the_scrubber_comes_to_it`.
