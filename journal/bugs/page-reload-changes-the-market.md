# A reload put the page on another market

**Found by** an independent test of the clients.

**How it showed.** After a listing and a reload, a sale that was meant for USD/EUR rested in EUR/BTC.

**Cause.** The page remembered the market's position in a list to which markets are added.

**Fix.** It remembers the name, and says so if that is not in the list.

**Cost.** None.

**Test.** "a reload keeps the market, though another has been listed before it", in `own.test.js`.
