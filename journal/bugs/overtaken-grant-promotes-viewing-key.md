# A grant that was held up gave rights to a viewing key

**Fixed.**

**Found by** an independent test of the clients, 4 times of 4.

**How it showed.** The owner signed a grant with a daily limit, and then granted the same key only to view. The first arrived last, and the key transferred EUR 500.

**Cause.** Grants were ordered by the height in a trading key's record. A viewing key had no record.

**Fix.** A viewing key keeps who granted it and where, and a grant of rights must follow that (O5).

**Test.** `market` `rights::a_withheld_grant_does_not_widen_the_rights_of_a_later_one`, which now has both kinds of later grant.
