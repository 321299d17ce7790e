# The page's word on an order was stale or missing

**Found by** an independent test in a browser.

**How it showed.** It said "resting in the book" after the order had filled or been cancelled. A double click on Reduce said that nothing was reduced. On a phone, a failed cancel's message was off the screen. An own offer that gave way after a pause ended with no word.

**Cause.** Only late answers were followed. Reduce had no guard. An order that cannot reach the other group rests first, so its answer names no own offer.

**Fix.** A prompt answer is followed as a late one is. Reduce ignores a repeat that is under way, and a failed cancel scrolls into view. The page itself says that an order crosses listed offers of its trader, if the answer does not. If it could not list them, as when it was opened during the pause, it names those that then give way from their history.

**Cost.** Two reads every 2 s while the last order rests, and one more if the offers were not listed.

**Test.** In `late.test.js`, from "an order is not called resting" to "a page that is opened in a pause".
