# The page hid a trader's latest trades once older history was pruned

**Found by** an independent test of the clients.

**How it showed.** It said "Your latest trades: not known" of a trade that was a second old.

**Cause.** A page that was not kept failed the whole read.

**Fix.** Both of the page's walks through history now end at such a page, and keep what they have. So they do if its keepers are away.

**Cost.** None.

**Test.** `test_a_purchase` in `test_lived.py`.
