# The audit failed an edit with the latest expiry that there is

**Fixed.** A tester found it on real peers, with `book7-audit-fails-edit-that-never-expires`. It needs no fault.

**How it showed.** One edit that expired at 2^64-1 ms made the audit fail for good.

**Cause.** An edit was entered with that expiry, and the audit expected none, as for other orders.

**Fix.** The audit takes the two for the same, in history of any format.

**Test.** `an_edit_may_have_the_latest_expiry_that_there_is` in `market`.
