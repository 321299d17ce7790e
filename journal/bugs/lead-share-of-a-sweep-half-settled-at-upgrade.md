# A maker could get no certificate for a sweep that was half settled at the upgrade

**Found by** a reading of the search for shares, and shown against toy groups.

**How it showed.** A sweep's paying group settled under format 3, and the maker's group under format 4. The maker's call for that fill failed as `HalfShown`, however often it was made.

**Cause.** A share's certificate needs both settlements. Format 3 indexed a settlement only by the orders that its group holds, and a group that only pays for a sweep holds none.
The newest part of the index is made anew at each start, so it takes a part that was closed between that settlement and the stop. A group that was down or cut off at the upgrade makes that likely.

**Fix.** When both searches fail, the client walks the maker's history in such a group, back to the sweep's time. Python and the page ask the broker, which does the same.

**Cost.** For such a fill, a page for each 64 commits that the account has had there since.

**Tried, and left.** Making the whole index anew would answer every search with "busy" until that was done.

**Test.** `client` `liars` `a_share_is_certified_though_its_sweep_was_half_settled_at_the_upgrade`.
