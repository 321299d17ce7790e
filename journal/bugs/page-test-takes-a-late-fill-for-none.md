# The page's test of an outage took a late fill for none

**Fixed.** Found by a run of CI on a fresh clone, where it failed about one run in three.

**How it showed.** "while a group is down the page says so…" expected no trade, and found one.

**Cause.** The test was wrong. It read every notice without "Filled 0.020" as an order that never ran. But an order that reaches its group just after the outage finds the book still down, rests across it, and is matched a moment later. The page then truly says "0.020 went into the book. It has since filled."

**Fix.** The test reads the order and its first answer from the ledger, and allows only the exact wordings that those make true. It then requires one trade if there is an order, and none if there is not. The outage, its timing and the order are unchanged. Since the page began to read the book before each order, the order is a buy at 70,000 and not 60,010: the outage begins during the page's question about that price, so the order is still signed at once.

**Cost.** None.

**Test.** It passed 10 runs of 10, in which the order's deadline passed first. A copy that ends the outage sooner passed 6 of 6, and reached both other answers.
