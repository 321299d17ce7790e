# One busy answer from a client's only broker ends a fetch of history

**Fixed.** Found while [hearing out a broker that is down](../1430-a-broker-that-is-down-is-heard-out.md).

**How it shows.** A client by URL has one broker, which says once that it is busy. The call fails as unavailable at once, where it could ask again until its timeout. Nothing false is said.

**Cause.** Two brokers must agree on an excuse, or all if there are fewer. So one word was enough.

**Fix.** A client's only broker is asked again for 5 s. It is not asked for the whole timeout, since a broker that is too old for some history calls itself busy for good.

**Test.** `test_one_busy_answer_of_the_only_broker_ends_no_fetch`.
