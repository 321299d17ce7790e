# A member that returns by a checkpoint answers a revoked key

**Fixed.**

**Found by** an independent check of clients' records against the promises.

**How it showed.** A member was cut off while a viewing key was revoked. A read that reached it just before the healing got the balance from after the revocation.

**Cause.** A granted key's read is judged again by its answer, but only if the member has seen a revocation's record. A jump to a checkpoint passes the records.

**Fix.** After a gap in the commits that it has seen, a member judges every such answer again for two minutes, and each follower of an account must read again.

**Test.** `a_member_that_returns_by_a_checkpoint_answers_no_key_that_was_revoked_meanwhile`.
