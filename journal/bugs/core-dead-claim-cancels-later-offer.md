# A refused ioc cancelled an offer that was placed after the refusal

**Found by** an independent test of the core (`core-dead-claim-cancels-later-offer` and `core-dead-match-cancels-strangers-post-only`). Format 3 fails too.

**How it showed.** Two groups lost each other, and an ioc was refused as `fill_aborted`. Its owner then placed an ask. When the cut healed, the ask was closed as a self-trade, in about one heal of three.

**Cause.** A claim that found only offers which must give way closed them at once, outside any fill. A stream is repaired in batches, so the old Open came well before the word that it had been given up.
An aborted match closed anyone's later post-only offer in the same way.

**Fix.** Part of `Rule::OwnOffersAside`. No offer gives way except by a fill that commits. A claim or match that finds nothing else sets those offers aside and is granted with no trades, and the fill is decided like any other, by the panel if need be.
That replaces closing at once. Each group records the end of such a fill as `Aborted`, since nothing moved, so no client meets a `Filled` record with no trade.

**Cost.** Those offers close one round trip later, and the fill takes one more commit in each group. During a partition they are held like any other.

**Test.** `market` `answers::a_refused_ioc_does_not_cancel_a_later_offer_when_a_partition_heals` and `an_aborted_match_does_not_cancel_a_later_post_only_offer_when_a_partition_heals`.

**Not chosen.** Sparing offers that are newer than the claim. That goes by two groups' clocks, and a refused order would still cancel older ones.
