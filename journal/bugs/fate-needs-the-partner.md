# A filled order had no fate while the seller's group was down

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** `fate` exited 1 with nothing, and a repeat was told that the order may still run.

**Cause.** The certified fate was thrown away if the fill's certificate could not be fetched.

**Fix.** `Client::fate` gives the fate with no answer, and sets `is_out_of_reach`. A repeat is told that the order has run, and that part of its proof is out of reach.

**Test.** `a_filled_order_has_its_fate_while_the_sellers_group_is_down`.
