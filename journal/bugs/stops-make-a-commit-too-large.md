# One trader's stops made a commit too large to serve

**Found by** an independent test under load.

**How it showed.** 1,024 firings amid 4,096 fills made a commit of over 100 MB, and `audit --from` never got past it. It now passes.

**Cause.** Each stop lists its fills when it begins, and its trades when it ends. All ended in one commit, and nothing counted those lists.

**Fix.** Both lists are charged to the commit (B5). A stop with no room waits for the next, and no list is cut.

**Cost.** Piled stops are answered over more commits. History still holds a list for each. Other groups' messages [have no budget](stress-kb21-mass-expiry.md), so a commit that settles a backlog can still be large.

**Test.** In `market`: `piles::stops_amid_fills_make_no_large_commit_or_state`, where the largest commit was 30 MB, and `piles::shares::stops_that_wait_for_room_list_all_their_fills_and_hold_up_no_other_owner`.
