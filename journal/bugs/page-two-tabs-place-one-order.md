# Two tabs placed the same order twice

**Found by** an independent test in a browser.

**How it showed.** While the paying group paused, a trader pressed Buy again in a second tab. Both orders ran.

**Cause.** An order was stored for other tabs only once signed, and signing waits for its group.

**Fix.** A tab holds a browser lock under the order's words from the press to the answer. Another tab that finds it taken sends nothing new, and shows the first one's answer.

**Rejected.** An unsigned entry in the storage would outlive a tab that closed, and need a timer.

**Test.** "an order that one tab is still signing is not placed again by another", in `late.test.js`.
