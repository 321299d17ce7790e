# Wiping each keeper lost history that fitted only when packed

**Found by** an independent test of the fixes to history and disks.

**How it showed.** Two members held all history in 16 of their 32 MB. Each was wiped in turn at 4/4 ready, and commits 1 to 704 were lost.

**Cause.** The other two sent unpacked blocks, which filled the retention. Packing then made room, and nothing looked again.

**Fix.** Fetched files are queued for packing at once. While they wait and the retention is full, the member is not ready, and looks again every 2 s. Packing blocks as they come would hold up the thread that writes new history.
With that alone, a keeper stayed at 24.7 MB where its mate had 16.6. Packing asked for 4 MiB of unpacked blocks, which a small file from several donors lacks. A quarter of a 4 MiB file is now enough.

**Cost.** Such a member is ready later. A busy one puts packing off, so it waits until it is calm or first prunes.

**Still open.** A member that prunes before it has packed, since it restarts or stays busy for a whole file, never wants what lies below. We had no time to try a fix. The last fetched file also stays unpacked if it is under 4 MiB.

**Test.** `store` `what_packing_fetched_files_makes_room_for_is_wanted`. `peer` `a_member_is_not_ready_while_packing_may_make_room_and_then_fetches_more`. Expected to fail: `store` `known_issue_a_member_that_prunes_before_it_has_packed_fetches_no_more`.
