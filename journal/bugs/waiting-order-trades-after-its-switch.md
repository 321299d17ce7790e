# An order that waited in the line traded after its switch

**Fixed.** A tester found it with `ends10-waiting-order-trades-with-one-from-after-its-switch`. It needed no fault.

**How it showed.** A gtc waited behind another's edit while its owner's switch fired. It then took an offer that had been escrowed 300 ms after that time.

**Cause.** The stop kept late orders from the offers that rested, and stayed behind its owner's waiting order. A sender refuses such picks, but not those of a claim, which the keeper grants unasked.

**Fix.** A switch's stop vetoes every order that it covers and finds in the line, on either side. That replaces the veto of only the bids that it passed. Until a sender's stop has come, [its bids wait](bid-that-its-switch-overtakes-hides-asks.md). A bid's wait counts from its arrival, so a sender that stalls for all of it has put the book down. The audit now fails such a trade.

A second script, `record10-bid-on-its-way-trades-after-its-switch`, had a short cut hold up a bid with a claim. The warning now goes ahead of such a bid, and 3.5 s ahead of the time in place of 1 s, so that no claim outlasts it. To give those bids no claim would have cost every program with a switch of a few seconds two commits on each purchase. Only a sender with 4,096 warnings out does that.

**Cost.** A switch that comes within 3.5 s of its time costs an entry for each renewal, in each market where its owner bids. The order is refused as `stopped`, though it might have taken an older offer.

**Tests.** `an_order_that_waits_in_the_line_takes_no_offer_from_after_its_switch`, `a_claim_that_a_cut_holds_up_takes_no_ask_from_after_its_switch` and `a_claim_takes_no_ask_from_after_its_switch_however_long_its_group_stalls`, in `market`.
