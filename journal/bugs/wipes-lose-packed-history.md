# Wiping each keeper lost history that fitted only when packed

**Found by** an independent test of the fixes to history and disks.

**How it showed.** Two members held all history in 16 of their 32 MB. Each was wiped in turn at 4/4 ready, and commits 1 to 704 were lost.

**Cause.** The other two sent unpacked blocks, which filled the retention. Packing then made room, and nothing looked again.

**Fix.** Fetched files are queued for packing at once. While they wait and the retention is full, the member is not ready, and looks again every 2 s. Packing blocks as they come would hold up the thread that writes new history.
With that alone, a keeper stayed at 24.7 MB where its mate had 16.6. Packing asked for 4 MiB of unpacked blocks, which a small file from several donors lacks. A quarter of a 4 MiB file is now enough.

**It came back** for a member that pruned before it had packed, since it restarted or stayed busy. Its note of what it had pruned held for good, and a restart forgot what awaited packing.
An empty `.loose` file now marks each such fetched file. Packing one cancels the note, and the member looks again. So does packing its own files, once that leaves room for over two: a member that pruned while busy had the same fault with no wipe.
Cancelling the note at every file would have each member ask for pruned history every few seconds.

**Cost.** Such a member is ready later. A busy one puts packing off, so it is not ready until it is calm. It trades meanwhile. Members with one retention may still differ by up to two files.

**Test.** `store` `what_packing_fetched_files_makes_room_for_is_wanted`, `a_member_that_prunes_before_it_has_packed_still_waits_for_that_and_then_wants_the_rest` and `a_member_that_has_pruned_while_busy_wants_back_what_fits_once_it_has_packed`. `peer` `a_member_is_not_ready_while_packing_may_make_room_and_then_fetches_more`.
