# A sweep settled by halves after two handovers

**Found by** an independent test of the core (`core-sweep-settles-by-halves-after-two-handovers`, and `core-sweep-stays-half-paid-for-good-after-two-handovers`). No release had it.

**How it showed.** The groups of one leg pledged and crashed. Another leg's group committed through the panel, and the home replaced two members. The two came back, heard that group before the home, and aborted their leg of a sweep that was certified.
In the second script a group stayed in doubt for good, with the taker's money paid. No member lied.

**Cause.** Both came with [unknown witnesses](kb5-retired-keys-forge-an-appeal.md), whose tests and model checks had no star in which a returning group is a stranger to the one that decides.

- A Decided with an unknown witness was waited on only if its sender's pledge had come first. In a star, a stranger's pledge goes only to the home.
- The home's own proposal counts as all its pledges, so a Gathered that came after it was ignored. If the proposal's witness of a stranger was unknown, that Gathered was the only other source.
  By the same path a later Decided could look unfounded, and abort the fill. That was read, not seen.

**Fix.** Only a neighbour's pledge must have come first. A Gathered is heard, at first hand or as a witness, for as long as a stranger's pledge is lacking.

**Cost.** None.

**Test.** `commit` `random::every_sweep_ends_whole_in_groups_that_come_back_after_handovers`. It failed on its second seed without the fix, and has passed 1,150.

**Not chosen.** Waiting on every Decided whose pledges are lacking. That is simpler, but any over-faulted partner could then keep a plain trade's escrow with no witness at all.
