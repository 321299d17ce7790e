# A market order was priced from a watched book of any age

**Fixed.** Found by an independent test of Python on the Rust core.

**How it showed.** A program watched a book, and its broker was paused for 20 s. The best bid went from 900 to 1200. A market sale with 1% of slippage was then signed with the limit 900, and sold there.

**Cause.** To save a read, the order took its best price from the watch's last book. A watch fails only after the call's timeout, and says nothing while a book is quiet.

**Fix.** A market order always reads its half of the book, as it does with no watch. That costs a watching program one read for each market order, unless it gives a price.

A market order's preview reads too. It was first left on the watch, as it signs nothing, but the page signs its market orders with a preview's price. That costs a read of up to 1,000 levels for each such preview.

The page also signed the worst price that it was showing at the click, however old. It now signs the tighter of that and the price from a read after the click. The command line and FIX never priced from a watch.

**The limit order's guard** was fixed later. Its preview still used the watch, so in an outage the page's 5% question could compare with an old price, and the command line only warned if its read took 1 s. Every check now reads the book, for as long as the call's timeout. If that fails, `previewOrder` throws, the page asks, and the command line refuses unless it has `--force`. See [1581](../1581-what-a-price-is-compared-with.md) for the cost.

**Rejected.** Using the watch if it was confirmed in the last 2.5 s. The watch does not pass on its confirmations, and a program that wakes from a freeze takes in old ones as if they were new.

**Tests.** `test_a_market_order_is_not_priced_from_a_watch_that_has_fallen_behind`, and "a market order is not priced from a book that has fallen behind" in `page.test.js`. For limits, "a limit is not compared with a book that has fallen behind" in `page-prices.test.js`, and `a_price_that_cannot_be_checked_is_sent_only_by_force`.
