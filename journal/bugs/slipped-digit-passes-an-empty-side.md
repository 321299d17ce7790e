# A price with a slipped digit passed if nothing faced it

**Fixed.** Found by a tester, who used the page in Chromium as a newcomer would.

**How it showed.** With no bids and a last price of 60,000, a sale at 600 rested with no question, and 0.1 BTC went for 60 EUR. So did an edit to that price, and the command line did the same.

**Cause.** Each guard compared a limit only with the best price on the other side, and skipped post-only orders.

**Fix.** One rule in the client, `Prices::slip`, which also looks at the last price and the order's own side ([1581](../1581-what-a-price-is-compared-with.md)).

**Cost.** A script whose price is over 25% worse than the last one now needs `--force`.

**Tests.** `a_slipped_digit_is_refused_though_nothing_faces_it`, and "with no bids, or only a token one…" in `page-prices.test.js`.
