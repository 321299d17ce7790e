# One asset's outage got a FIX session's orders rejected in sound markets

**Found by** an independent test of the clients (`fix-dead-asset-bars-sound-market`), and by one of [an earlier fix](fix-first-order-funded-by-later-sale.md) (`fix-unknown-balance-stalls-sound-market`).

**How it showed.** GOLD was down, with a mass cancel pending. While the session went on sending post-only bids in GOLD/EUR, none of its 20 buys in BTC/EUR filled: each was rejected after 15 s.
The same happened behind an ask that waited for a bid whose balance could not be read.

**Cause.** An order that waits for an earlier request in its market's other group held up every later order that paid with its asset. That was meant to last a round trip.

**Fix.** Once that group has left a request unadmitted for a second, and has got no orders for two, such an order is set aside with the later ones of its market. Orders in other markets pass them,
if the known balance is enough for all. Neither can then change what the other does. It uses the two clocks that the gateway had, for cancels in haste and for the text of a rejection.

**Cost.** In an outage, orders of different markets can reach the ledger in another order than they were sent. If the funds are not enough for all, the later ones still wait, since the earlier has the first right to them.
The second script's order in the sound market now rests after 1.1 s. Its ask in the dead market is still rejected after 15 s, so the script's verdict, which waits for both, still fails.
That ask could fund the bid before it, and nothing is known of that balance.

**Test.** `fix` `an_order_that_waits_for_a_stalled_group_holds_up_only_its_own_market`.

**Not chosen.** Rejecting the waiting order at once, which would lose orders in every failover. Reading all balances at the Logon, which helps only the second script, and not in a gateway that starts during the outage.
