# A test's liar copied its probe, and seemed to jump a sealed order

**Fixed,** in the test. No order was jumped.

**Found by** `a_member_jumps_a_plain_gtc_order_only_if_it_is_marked_as_a_quote`, which failed once in the whole suite, and then in 2 of 24 and 2 of 40 runs side by side.

**Cause.** The test sends a plain post-only bid, to learn that the ask's price has arrived, and then starts the liar. A new liar looks at recent blocks, and copies each order in them twice. The probe had the victim's price and size, so on a busy machine its copies took the ask first.
In three failing histories the liar's first two orders came a commit before the victim's, and its answer to the victim's came a commit after.

**Fix.** The probe is a tenth of the bid, and the ask has enough for the bid and the copies of four probes, but not for a copy of the bid. What is left is cancelled after each race, as a second reader asked. The bid must now fill wholly, where it only had to fill. With the small probe, 160 runs of 160 passed under the same load, and the liar still jumps a marked quote.
