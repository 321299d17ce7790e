# `reduce` called an order that was still claiming not open

**Fixed.**

**Found by** an independent test of the clients, 3 times of 3.

**How it showed.** A bid for 5 BTC was claiming when the BTC group paused. `orders` listed it, but `reduce` said that it was not open, and sent nothing. It then bought all 5.

**Cause.** The command needs the order's market to read the size. It asked for the order's fate, and took `Pending` for ended.

**Fix.** For an order with no answer it reads the owner's open order, and waits if that is not escrowed yet. When its time runs out it says that it does not know.

**Test.** `cli` `doubting::the_command_line_reduces_an_order_whose_claim_is_in_doubt`, on real peers.
