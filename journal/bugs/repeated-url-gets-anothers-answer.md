# A call that repeated another's URL at once got its private answer

**Fixed.**

**Found by** the whole CI, as a test that failed now and then.

**How it showed.** An account's keys were served under a pass that was for its balance. The call had the URL of one that had just been served, with its nonce.

**Cause.** A read's id is its nonce and a time that is rounded to 128 ms. So the two calls had one id, and the second took the first one's answer before its own refusal came.

**Fix.** A broker's client does not use such an id again.

**Cost.** It remembers the last 16,384.

**Test.** `test_a_calls_pass_lets_its_broker_ask_nothing_else`, which now asks 12 times over. Without the fix, 4 of 30 such runs failed.
