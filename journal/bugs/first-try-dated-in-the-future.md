# A first try could be dated in the future

**Found by** a review of the design.

**How it showed.** It was read in the code, and then shown in the ledger's tests. An ioc whose `first_tried` was two days ahead traded, and traded again when it was retried a day later.

**Cause.** The ledger refuses a retry whose first try is older than its memory of client ids. It allowed for a clock 15 s fast, and believed any date beyond that.

**Fix.** `Rule::PastTries`. A date over 15 s ahead of group time is refused as `retry_too_old`. That reason says that the ledger cannot know whether an earlier try ran, which is so. `malformed` would have invited a new id.

**Cost.** A program whose clock is over 15 s fast must date its tries by group time.

**Test.** `market` `client_ids::a_first_try_that_is_dated_in_the_future_is_not_taken_for_a_recent_one`.
