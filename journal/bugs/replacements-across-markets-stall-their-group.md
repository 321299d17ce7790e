# A chain of replacements across two markets stalled its group

**Found by** an independent test under load.

**How it showed.** A chain of 8,192, with 32,768 more behind it, left the group with no answer for all the 30 s that were watched. The longest gap is now 0.1 s.

**Cause.** The markets' delays differed, so the links fell due out of order. Each pass over all that was due freed two.

**Fix.** An end that names an unplaced replacement is filed under it, and comes next once that is placed. Further passes stop after 4,096 looks, and the next commit goes on.

**Cost.** Such an end now runs right after its replacement, ahead of others that are due in that commit.

**Test.** In `market`: `piles::a_chain_of_replacements_across_markets_takes_no_pass_for_each_link`.
