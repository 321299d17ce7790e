# The page spent 30,075 EUR under a preview of 60

**Fixed.** Found by a tester, who used the page in Chromium as a newcomer would.

**How it showed.** With BTC's group frozen, the amount of a market buy was changed from 0.001 to 0.5. The old figures stayed, and Buy sent the new amount once the group was back. A preview also counted the trader's own offers as if they could be bought.

**Cause.** A preview was replaced only by the next one. With none for the typed order, the page signed what it read after the press. The core's preview knew only the book's levels.

**Fix.** Figures go as soon as the order changes. A market order whose figures were not on the screen at the press shows them in a question first. `previewOrder` reads the account's open orders, stops at the first that it would meet, and names that as `ownOffer`. The page then signs a market order with that price as its limit.

**Cost.** One more press for whoever is quicker than the preview. One more read for a preview that would trade.

**Tests.** "a market order whose cost was not on the screen is shown first" and "a preview stops at the trader's own offer" in `page-prices.test.js`.
