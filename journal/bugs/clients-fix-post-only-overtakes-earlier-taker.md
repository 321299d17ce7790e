# A FIX post-only order overtook the taker that cleared its way

**Found by** an independent test of the clients (`clients-fix-post-only-overtakes-earlier-taker`). No release had it.

**How it showed.** An IOC cancelled the session's own bid as a self-trade. A post-only sell right behind it, at that price, was rejected because it would have taken.

**Cause.** The two shared a request. Under rules 4 a claim that finds only its owner's offers waits out the delay for cancels, so the bid still stood.

**Fix.** A post-only order that crosses one of the session's orders waits for earlier takers on its side. The gateway does not know other programs' orders, so it also waits for an IOC or FOK whose price it reaches.

**Cost.** Such an order waits for the taker's answer. Quotes that cross nothing of the session's, and are less keen than its IOCs, do not.

**Tried, and left.** Waiting for every taker would let a session that hedges and quotes send only one of each in a round trip.

**Test.** `fix` `a_post_only_order_waits_for_a_taker_that_may_cancel_an_own_offer_in_its_way`.
