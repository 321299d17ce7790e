# Python's pass opened the whole account to its broker

**Found by** a test from outside, of what `docs/privacy.md` promises.

**How it showed.** After one read of a BTC balance, the broker read the EUR history, with a transfer made after the client had closed.

**Cause.** The only narrow pass named one message to a custodian, and an HTTP call becomes several. So Python signed for any question.

**Fix.** A pass can name one call's question, and Python signs one for each. See [entry 256](../256-a-pass-for-one-call.md).

**Tests.** `test_a_calls_pass_lets_its_broker_ask_nothing_else` in Python, and `the_pass_of_one_call_opens_only_what_that_asks` in `peer`.
