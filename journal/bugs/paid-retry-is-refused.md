# A payment that was made was answered as refused

**Fixed.**

**Found by** reading, and then shown on real peers.

**How it showed.** One teller key paid an invoice. The job ran again with a key that had expired, and got `not_authorised`, as for an invoice that nobody had paid.

**Cause.** A key with no right to transfer was refused before anyone looked at the account's id.

**Fix.** A key that may read the account gets the first answer. Any other gets `retry_too_old`, paid or not. See [entry 571](../571-what-a-key-with-no-right-is-told.md).
Two more faults lay behind that. HTTP gave `retry_too_old` with no evidence, so Python with no grant waited until it called the group cut off. And if the search of history that follows it failed, both clients gave that failure, which means that nothing was sent.

**Cost.** A named transfer by a mistaken key is not called refused. Its message names both causes.

**Test.** `a_key_whose_grant_has_expired_is_not_told_that_a_payment_was_refused`, and on real peers `a_key_that_may_no_longer_read_is_told_neither_a_refusal_nor_lots_for_a_size`.
