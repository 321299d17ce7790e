# A new grant revived the requests that a revocation had barred

**Fixed.**

**Found by** two independent tests, of the ledger and of a record of clients under faults.

**How it showed.** A teller key's payment of 100 was held up. The owner revoked the key, granted it again and had it pay anew. The first payment then arrived, and the invoice was paid 200.

**Cause.** `authorise` asked only whether the key is granted now.

**Fix.** A grant notes the height of the last revocation that may have been of its key. The key's actions must cite that height. That holds for one that waits for funds too, and for a replacement that has yet to be placed. The audit checks it from rules 6. [Entry 550](../550-what-a-revocation-bars.md) has the options.

**Cost.** A program that has heard nothing from the group since before the revocation is refused once, as an independent test saw with Python in 9 calls of 9. It cannot sign again by itself, since it cannot tell whether the call came before the revocation. A granted key's transfer must now cite a commit, if its account has ever revoked a key.

**Test.** `market` `rights::a_new_grant_revives_nothing_that_a_revocation_barred` and `a_new_grant_revives_nothing_that_waited_in_the_ledger_and_bars_no_cancel`. Both fail without the fix.
