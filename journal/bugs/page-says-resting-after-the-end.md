# The page's word on an order was stale or missing

**Found by** an independent test in a browser.

**How it showed.** It said "resting in the book" after the order had filled or been cancelled. A double click on Reduce said that nothing was reduced. On a phone, a failed cancel's message was off the screen. An own offer that gave way after a pause ended with no word.

**Cause.** Only late answers were followed. Reduce had no guard. An order that cannot reach the other group rests first, so its answer names no own offer.

**Fix.** A prompt answer is followed as a late one is. Reduce ignores a repeat that is under way, and a failed cancel scrolls into view. The page itself says that an order crosses listed offers of its trader, if the answer does not.

**Cost.** Two reads every 2 s while the last order rests.

**Limit.** A page that was opened during the pause cannot list that group's offers, and so does not name them.

**Test.** The last three tests of `late.test.js`.
