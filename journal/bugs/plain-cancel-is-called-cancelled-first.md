# The manual gave a false meaning to a cancelled order's reason

**Fixed.** Found by a tester, on real peers, with `user7-plain-cancel-is-called-cancelled-first`.

**How it showed.** An ask rested, traded and was cancelled. Its `reason` was `cancelled_first`, which the manual said meant that the order never ran.

**Cause.** The clients give that code for every cancel, and the manual described only the refusal.

**Fix.** The manual gives both meanings. The codes are promised to be stable, and programs and the page test for this one, so it stays.

**Cost.** None.

**Test.** None, since only the manual changed.
