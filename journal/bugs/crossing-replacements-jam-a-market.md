# Crossing replacements jammed a market

**Found by** a review of priority, which was the first to put replacements in a load. Between sites, with no fault, a third to a half of takers were refused, and their p99 was 5 s.

**Cause.** A crossing replacement keeps a place in the other half's line until its old offer has ended (J9). That end waits behind its own half's line, where the other half's places stand. New places came faster than this chain cleared.

**Fix.** Such a replacement is refused as `contended`, before it changes anything, while its group has a place or a line in the market that is over 500 ms old. No message changes. [560](../560-refusing-what-feeds-a-jam.md) has the options and the cost. Takers still wait up to 2.5 s in that load.

**Faults of the fix.** An independent test found two, on real peers.

- With a delay of 900 ms, one plain edit had the next trader's refused. The 500 ms now count from the end of a fixed delay (`a_long_delay_alone_has_no_replacement_refused`).
- It let [one key have others' edits refused](one-key-has-others-edits-refused.md).

**Test.** `jams::replacements_that_cross_have_no_other_takers_refused`, in `market`.
