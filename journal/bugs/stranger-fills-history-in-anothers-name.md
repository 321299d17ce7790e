# A stranger fills history in another's name

**Fixed.**

**Found by** a tester, with `liars7-stranger-fills-history-in-anothers-name`.

**How it showed.** A key with no funds named a funded account as its orders' owner. All were refused, and kept for good, so they pushed a trade out of a retention in 20 s. They also got into that owner's statement, ranked as paid for in an overload, and showed whether the owner had funds.

**Cause.** The ledger and the member each asked only whether the owner has funds.

**Fix.** Both ask `is_paid_for`, which also takes the signer to be the owner or one of its trading keys. A viewing key and a revoked key are strangers too. A stranger's request is now treated alike whichever owner it names.

**Cost.** An owner's history no longer shows what a revoked key went on trying. An expired key is no stranger until it is revoked, since it can still cancel.

**Test.** `a_request_with_no_grant_is_in_neither_history_nor_the_statement_of_the_owner_that_it_names`. The rank in an overload has no test of its own.
