# On the page, a cancel's answer erased an order's

**Found by** an independent test in a browser.

**How it showed.** After a pause, "Filled" stood for 60 ms before a cancel's answer replaced it. The trader entered the order again, and bought twice.

**Cause.** All answers shared one line, and an answer counted as seen once it was written there.

**Fix.** Each press has its own line. Only the next order, or a change of trader or market, removes an order's.

**Test.** "a cancel's answer leaves an order's on the screen", in `late.test.js`.
