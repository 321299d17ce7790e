# Python's last orders had holes once one asset had pruned

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** After a sale, a purchase, a sale and a purchase, EUR pruned. The last two orders were then given as the two sales, also through CCXT.

**Cause.** Each side's orders are in another group's history. The list went on with one side past the start of what the other kept.

**Fix.** Ended orders from before either side's oldest kept commit are left out, if that side has pruned any of the account's history. The list's `pruned` says so. Cutting at the account's own oldest kept change would be cheaper, but would hide every sale of an account that has long been idle in the other asset.

**Cost.** A search for that commit, when the list reaches so far back. The older orders of the other side now need `since`, and come as the error's `kept`.

**Test.** `test_the_last_orders_stop_where_either_side_is_pruned`.
