# A maker kept a cross going, and so got a last look

**Found by** an independent test of [the wait for a cross](ledger-new-order-passes-cross-after-partition.md) (`ledger-cancel-passes-claim-behind-cross`). No release had it.

**How it showed.** In about one round of ten on busy cores, with no fault and a delay of 50 ms, a maker crossed 3,000 offers between two accounts of its own. An ioc for its quote waited up to 1 s, and a cancel that was sent 200 ms later passed it.

**Cause.** The long wait was meant for a stream that a partition had held up. But a stream counted as behind once an acknowledgement was half the delay late, and any busy stream is.

**Fix.** It must be 1 s behind. A maker who can bring that about, by overloading a group, can still gain that second.

**Cost.** This gives up one case of the earlier fix. If the older offer's price was sent in the last second of a partition, its loss looks like a busy stream, and until it is said again a new order can pass that offer.
A last look that needs no fault is worse.

**Tried.** A threshold of 500 ms loses the same case. Ending the wait whenever a cancel is delayed would keep it, but the maker could use its switch instead, so that was not built.
With no long wait at all in a market that has a delay, which was built, the last look is gone. But in the same scene the ioc is then served before the lost price has been said again, while the bid that an older ask crosses is still free.
That is the earlier bug, after any partition of over a second and in every market that is founded with the defaults, so it was dropped. Refusing the claim instead would free the maker just as well.

**Test.** `market` `matching::a_maker_gains_no_time_to_cancel_by_keeping_a_cross_going`. The lost case moved, unchanged, from the earlier fix's test to
`known_issue_a_new_order_takes_a_bid_whose_price_was_lost_just_before_a_partition_healed`, which was expected to fail.
So was `known_issue_a_maker_gains_time_to_cancel_behind_a_stream_that_is_a_second_late`.

**The last look is gone in format 5.** [An end waits behind every earlier claim](../245-hold-the-end-not-the-action.md), so a claim's wait gives a maker no time. The test is `a_maker_gains_no_time_to_cancel_behind_a_stream_that_is_a_second_late`.
