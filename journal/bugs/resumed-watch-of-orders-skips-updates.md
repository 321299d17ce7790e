# A resumed watch of orders skips a fill, and never ends a fok

**Fixed.**

**Found by** a tester, with `clients11-resumed-watch-skips-a-fill` and `clients11-resumed-watch-never-ends-a-fok`.

**How it showed.** A watch that was resumed from a cursor never told that a fok had ended, and left out another order's fill in the same commit.

**Cause.** An unfilled fok or sweep ends with only a `Released` record. A watch that had not seen the receipt took that for a bond, and dropped it. A cursor counted the updates that had been told of one change, so it then counted a shorter list.

**Fix.** A cursor names the order's number among all that the commit touches, told or not, and the leg's. A lone release of an order that may be older than the watch is looked up in history, and told if it is the order's end.

**Cost.** One walk back to the receipt for each such release. A cursor has one more number for each asset; no release had the old form.

**Limit.** The end is still left out if the receipt is no longer in kept history, or is a day older. Such a release is not told apart from a bond's. No other order's update is skipped for it.

**Test.** `test_orders_resume_from_every_cursor`.
