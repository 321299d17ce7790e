# A market order was priced from a watched book of any age

**Fixed.** Found by an independent test of Python on the Rust core.

**How it showed.** A program watched a book, and its broker was paused for 20 s. The best bid went from 900 to 1200. A market sale with 1% of slippage was then signed with the limit 900, and sold there.

**Cause.** To save a read, the order took its best price from the watch's last book. A watch fails only after the call's timeout, and says nothing while a book is quiet.

**Fix.** A market order always reads its half of the book, as it does with no watch. That costs a watching program one read for each market order, unless it gives a price. A preview still uses the watched book, since it signs nothing.

**Rejected.** Using the watch if it was confirmed in the last 2.5 s. The watch does not pass on its confirmations, and a program that wakes from a freeze takes in old ones as if they were new.

**Test.** `test_a_market_order_is_not_priced_from_a_watch_that_has_fallen_behind`.
