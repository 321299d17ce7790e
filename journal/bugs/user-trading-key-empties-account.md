# A key that "cannot transfer" emptied the account

**Found by** using the exchange as a brokerage would.

**How it showed.** A trading key took a friend's offer by name, past the whole book, and gave the friend a 5% fee. One call moved EUR 999,600 for a lot worth 60.

**Cause.** A grant had no rights. It barred transfers and changes of keys, and allowed all else.

**Fix.** By default a key names no offer and pays no fee. [Entry 255](../255-rights-for-keys.md) has the design, the other ways that were tried, and what a key can still lose.

**Tests.** `market` `rights::*`; `a_trading_key_that_goes_past_its_rights` for the auditor; `test_a_key_has_only_the_rights_of_its_grant` in Python.
