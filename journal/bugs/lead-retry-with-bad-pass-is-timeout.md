# A retry with a bad pass was told `timeout`

**Found by** an independent test of the HTTP API (`lead-retry-with-bad-pass-is-timeout`).

**How it showed.** An ioc filled. Its retry, signed anew, bore a pass for another broker, as after a failover. It was told that the order "has no certified answer yet and may still run". With no pass, the retry got the first answer.

**Cause.** The fetch of the first answer showed the caller's pass, and was refused for it. The retry's `Duplicate` record would have been enough.

**Fix.** If that fetch fails and the caller has shown a pass, the broker fetches again without it. So a retry, like a new order, is answered whatever its pass.

**Cost.** One more fetch for such a retry.

**Test.** `cli` `operating` `privacy::a_retry_with_a_pass_for_another_broker_gets_the_first_answer`.
