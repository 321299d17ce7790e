# ops-unindexed-history-denied: a ready member denied history that it had yet to index

**Who found it.** An independent test of the operator's tools.

**How it showed.** After an upgrade, `/v1/actions/ID/request` gave 404 for an order that had traded, and later 200.

**Cause.** The index worked for 100 ms and then answered from what it had.

**Fix.** It answers "busy" while any held commit at or above the height asked for is not indexed, or cannot be read.

**Cost.** While a member builds its index, searches by order fall to the other members, or wait.

**Test.** `history_that_is_not_yet_indexed_is_not_denied`.
