# Any number of early reductions could lapse in one commit

**Found by** a review of the removal of their limit for a group.

**How it showed.** 8,192 reductions whose orders never came were all refused in one commit. Each further funded account could add four, so a million accounts could put four million records there.

**Cause.** Their refusals were outside every budget of a commit.

**Fix.** A commit refuses about 1,024, and the rest wait. A limit for the group is not back, since it would let strangers have a trader's reduction refused. Their memory is bounded by four for each funded account, past the first 8,192.

**Test.** `market` `reductions::early_reductions_that_lapse_together_are_refused_over_several_commits`.
