# The page signed an order after a later "Cancel all"

**Fixed.**

**Found by** a tester, with `clients8-page-order-runs-after-cancel-all`.

**How it showed.** With one group stalled, a trader pressed Buy and then cancelled all. The page said "Cancelled 0", and the order then rested and traded.

**Cause.** The page reads the book before it calls the client, which fixes an order's turn only at that call.

**Fix.** The page counts each account's cancel-alls in all tabs, and hands no order to the client if the count has changed since its press.

**Cost.** None. A cancel-all from another browser or program cannot know of an order that is not yet signed.

**Tests.** "a cancel-all in its own tab ends an order that still waits for the book" in `page-payments.test.js`, and the same for another tab.
