# An order's further fill passed an older order of its side

**Fixed.**

**Found by** the audit, once it judged further fills, on the ledger alone.

**How it showed.** A failing sweep held a bid at 101, so an ask at 101 rested. A later ioc sold 6,000 lots in six fills. The sweep let go between two of them, and the ioc took the bid ahead of the older ask.

**Cause.** A claim that goes on from one that was cut short (C11) skipped the wait for older orders (M6).

**Fix.** It waits as a first claim does, but only for orders that were older than its first.

**Test.** `a_further_fill_leaves_an_offer_that_comes_back_to_the_older_order_that_crosses_it` in `market`.
