# A claim passed an older gtc to break a ring that was not there

**How it showed.** Between sites, 379 to 623 of about 25,000 claims passed a better gtc that was older and then came to rest. It needs no fault.

**Cause.** The market's home named all its arriving orders as awaited, even those that were later than its first claim. The other line gave way if it held any of them.

**Fix.** The home names only those that are older than its first claim. [242](../242-limits-of-priority.md) has the cost.

**Test.** `market` `overtaking::no_ioc_passes_an_older_gtc_where_there_is_no_ring`.
