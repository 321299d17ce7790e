# An order behind many own offers waited out the delay again and again

**Found by** an independent test of late fixes (`self-trade-delay-repeats-for-each-fill`). No release had it.

**How it showed.** With a delay of 300 ms, an ioc met 600 of its owner's asks and then another trader's. That trader's cancel, sent 150 ms after the ioc, passed it.

**Cause.** A fill sets aside 256 own offers at most. Such a fill has no trades, so it [waited as a cancel would](ledger-self-trade-skips-cancel-delay.md), and so did each further one.

**Fix.** Part of `Rule::DelayedSelfTrades`. A claim that is cut short looks through the first 1,024 free offers within its limit, and does not wait if one is someone else's. No claim waits whose order is as old as the delay, by its home's time.

**Cost.** The search counts against the trader's share of a commit (B2).

**Left in format 4.** An order behind 1,024 or more of its owner's offers waits once, and a cancel that is sent within its further round trips passes it. An unbounded search could stall a commit, and with no wait a maker with many offers could skip the delay.

**Test.** `market` `delays::no_later_cancel_passes_an_order_behind_more_own_offers_than_one_fill_sets_aside` and `an_order_waits_out_the_delay_once_however_many_own_offers_it_meets`.
`known_issue_a_cancel_passes_an_order_behind_a_thousand_own_offers` was expected to fail.

**Fixed in format 5.** No claim waits for the delay, and [ends wait behind an order that goes on in further fills](../245-hold-the-end-not-the-action.md), for up to 3.5 s. The test is `delays::nor_one_behind_a_thousand_own_offers`.
