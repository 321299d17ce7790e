# An order that waited in the line traded after its switch

**Fixed.** A tester found it with `ends10-waiting-order-trades-with-one-from-after-its-switch`. It needed no fault.

**How it showed.** A gtc waited behind another's edit while its owner's switch fired. It then took an offer that had been escrowed 300 ms after that time.

**Cause.** The stop kept late orders from the offers that rested, and stayed behind its owner's waiting order. A sender refuses such picks, but not those of a claim, which the keeper grants unasked.

**Fix.** A switch's stop vetoes every order that it covers and finds in the line, on either side. That replaces the veto of only the bids that it passed. Until a sender's stop has come, [its bids wait](bid-that-its-switch-overtakes-hides-asks.md). A bid's wait counts from its arrival, so a sender that stalls for all of it has put the book down. The audit now fails such a trade.

**Cost.** The order is refused as `stopped`, though it might have taken an older offer.

**Tests.** `an_order_that_waits_in_the_line_takes_no_offer_from_after_its_switch` and `a_claim_takes_no_ask_from_after_its_switch_however_long_its_group_stalls`, in `market`.
