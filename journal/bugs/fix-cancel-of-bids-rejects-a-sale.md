# A mass cancel of bids had a sale rejected

**Found by** an independent test of the clients.

**How it showed.** A first sale in a successor was rejected as delisted if a mass cancel of bids followed it.

**Cause.** Each mass cancel kept all its symbol's orders from being signed again, whatever its Side.

**Fix.** That is now done by each of its steps, for the orders that pay in that step's group.

**Cost.** None.

**Test.** `a_first_order_moves_before_whatever_still_waits_for_it_also_across_a_restart`.
