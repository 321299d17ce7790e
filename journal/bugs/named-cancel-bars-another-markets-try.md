# A cancel by client id bars a try in another market

**No bug.** From reading.

**The lead.** A cancel by client id that names a market, and finds no order, also bars a try under that id which is on its way to another market of the same asset.

**Why it stands.** A client id is one order's in its asset, whatever the market (O9), so only a program that gives one id to two orders meets this. Every refusal under an id bars its tries in that way. The try is told `refused_meanwhile` or `cancelled_first`, which is true, and can be signed again. An order that has arrived in the other market is left alone: see `an_order_in_another_market_at_another_price_or_of_another_key_is_left_alone`.

A bar for one market would need one for each of its namesakes too, or a try could outlive "not found" by a relisting.
