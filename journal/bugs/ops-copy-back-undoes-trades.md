# ops-copy-back-undoes-trades: a directory that was copied back lost all that it had done

**Who found it.** An independent test of the operator's tools.

**How it showed.** A group ran on copies of its directories, which were then copied back over the first ones. A confirmed transfer of 500 BTC was undone, `status`
saw nothing, and the group signed new headers at used heights.

**Cause.** Of several marks the one that was no copy won. Here that was the stale one, and the newer log's files were set aside as strays.

**Fix.** Descent decides, and being a copy only casts doubt. A mark now lists the numbers that its log had before, each with the count of batches at which it parted. The mark
that has reached furthest wins if every other is the same log, or an ancestor that did not run past the parting. For marks of disk 3 the inherited files show descent. In
any other case (both ran on, or one began on an empty disk) the peer refuses to start, names both marks and changes nothing. It also refuses if an unmarked file starts
just where the log ends, as when a copy left out the mark.

**Cost.** An operator who copies one life of a peer over another must now choose. A mark grows by up to 20 bytes each time that the peer is in doubt.

**Tests.** `a_directory_that_ran_as_a_copy_and_is_copied_back_keeps_all_that_it_wrote` and `logs_that_cannot_be_put_in_order_are_refused_by_name_and_left_as_they_are`.

**What has no fix.** A group that dd38be1 has already rolled back has two certified histories, and either choice undoes confirmed actions. It goes on with the one that it
runs, and `audit` reports the fork. The other log is still in its `.foreign` files.

**Considered.** The highest count of batches alone is wrong after a wipe, which starts the count again. File times are wrong after `cp` without `-a`.
