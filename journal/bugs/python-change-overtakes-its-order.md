# An order rested whole after its reduction was told that there was none

**Found by** the table of ways of taking back against an order's states.

**How it showed.** An order timed out, and the program reduced or edited it by the id in the error. It got `OrderNotFound`. The order then arrived, and traded at its full size.

**Cause.** Unlike a cancel, a reduction or an edit bars nothing (O5), and the client took their refusal as final.

**Fix.** Before it says so, the client waits for the order's fate. If the order is then open, it makes the change again. If the fate stays open for the whole timeout, it raises `Unavailable`.

**Cost.** Two more reads for a change that misses, unless this client has seen the order rest. For an order that was lost, up to 15 s.

**Test.** `test_a_change_that_overtakes_its_order_is_made_once_that_rests`, and the table's rows for `reduction` and `edit`.
