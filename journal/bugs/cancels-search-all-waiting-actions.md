# Cancels searched all of their owner's waiting actions

**Found by** an independent test under load.

**How it showed.** 16,384 cancels named a waiting transfer, beside 15,000 other waiting requests. The group answered nothing for 26 s. The longest gap is now 0.9 s, in a debug build.

**Cause.** A cancel of a waiting action went through all the owner's waiting requests. A transfer cannot be cancelled, so it stayed for the next cancel.

**Fix.** The index of waiting actions says whether the action is an order, and in which request.

**Cost.** A hash table's entry for each waiting action.

**Test.** In `market`: `piles::cancels_do_not_search_all_that_waits`.
