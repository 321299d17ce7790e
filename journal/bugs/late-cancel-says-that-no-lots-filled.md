# A cancel of an order that had filled said that no lots had

**Fixed.** A tester's checker flagged it, and was loosened. [Its second reader](../2041-a-second-reading-of-the-last-checker.md) tightened it again.

**How it showed.** In JavaScript, a cancel that found nothing open gave `wasOpen: false` and `filled: null`, but `filledLots: 0`, though the order had filled. That was so in 10 of 19 cancels of one run.

**Cause.** The field had no way to say that it was not known.

**Fix.** `filledLots` and `releasedLots` are then null. A typed program must allow for that.

**Test.** The batch of cancels in `calls.test.js`.
