# The page said "went into the book" of an order that had not met it

**Fixed.** Found by a tester, who used the page in Chromium as a newcomer would.

**How it showed.** With BTC's group frozen, a buy above the best ask got a green notice. It filled later, or as post-only it died, and the page said nothing.

**Cause.** A group answers a bid as resting once it is saved, if its book is down or out of reach (D17, D18). The answer does not say which. The page followed only unanswered orders, and announced only a maker's trades.

**Fix.** A resting answer reads "is saved, and waits for the book", until the order has ended or a read shows it short of the other side. It is followed through reloads like any open entry. A taker's trade that its answer did not have is announced. An order that ends with nothing traded is red.

**Cost.** Two reads after each resting answer, and three a second while it waits.

**Tests.** "a gtc buy whose book is out of reach…" and its post-only twin in `page-prices.test.js`, and "across a partition…" in `page-networks.test.js`.
