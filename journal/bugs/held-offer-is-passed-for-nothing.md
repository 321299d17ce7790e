# An order passes a held offer, and the holder takes nothing

**Fixed.** Found by a tester on real peers, four times of four, and by the outside checker ([1201](../1201-the-checkers-rare-failures.md)). It needs no fault.

**How it showed.** An edit that crosses holds the best bid, at 100, while it waits for its fence or the market's delay. A later ioc passed that bid and sold at 96. The edit's old ask was then bought, so the edit placed nothing. With a second key anyone could do this on purpose.

**Fix.** The order now [waits for the holder](../1400-waiting-for-a-holder.md).

**What is left.** These still pass held lots, by at most 5% (D15):

- A sweep. Its waits follow other rules, which keep rings out of several books.
- A gtc with under 4.5 s to live. It may hold nothing, so it would lose its turn by waiting.
- An order for which an end's fence waits, if the holder is itself waiting for an entry. That could be a ring.
- An order that finds 1,024 others waiting, or 256 better held offers that it need not wait for. This has no test.

An order that has waited can also pass an offer which came after it, and which a later edit holds. Its price is then no worse than on its arrival.

**Tests,** in `market`'s `turns`. `no_order_passes_a_better_offer_whose_holder_then_places_nothing` and those after it pass. These are expected to fail:

- `a_sweep_or_an_order_with_seconds_to_live_passes_a_held_offer`
- `an_order_passes_a_holder_that_waits_for_an_edit_of_the_offer_which_it_takes`

## In format 8

Nothing is held any more: [the line](../1510-one-line-for-each-book.md) has every later order and sweep wait. Both tests above now pass, as `no_sweep_or_order_with_seconds_to_live_passes_an_offer_that_an_edit_wants` and `no_order_passes_an_ask_that_stays_though_two_edits_ahead_of_it_need_each_other`. In the second the ioc may now pay 108, since the bid's edit takes the ask at 105 first.
