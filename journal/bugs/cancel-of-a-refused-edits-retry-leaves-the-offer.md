# A cancel by the id of a refused edit's retry left the old offer

**Fixed.** A tester found it by reading.

**How it showed.** A post-only edit was sent twice under one client id, and refused as `would_take`. A cancel by the retry's id failed, and the old offer stayed.

**Cause.** The group names the first try, and for that the old offer (O9). The client went on only once.

**Fix.** It goes on for as long as it is given a new id. That costs a round trip for each.

**Test.** `test_a_cancel_of_a_refused_edits_retry_ends_the_old_offer`.
