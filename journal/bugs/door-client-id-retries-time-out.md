# Batches of retries timed out, and got other traders refused

**Found by** an independent test of the HTTP API (`door-client-id-retries-time-out` and `door-retries-overload-other-traders`).

**How it showed.** On an idle private network, about 400 of 1,024 retries under client ids came back `unknown` within a second. Another trader's orders at that broker were now and then refused as `overloaded`.

**Cause.** For each retry the client fetched the first answer, and then searched for the first request in up to three more fetches. Since [credentials are charged for](door-fetch-credentials-fill-memory.md), that came to most of a session's rate for one batch.
Orders shared that rate, and a refused fetch ended the wait.

**Fix.** The ledger certifies that a retry is the same action, so the client checks the first answer against its own request, as Python does. A fetch that is refused for load is tried again until the caller's deadline. A session's fetches have a rate of their own, as a peer's do.

**Cost.** A session can ask for twice as much in all. A retry's answer, like a first one, has its `Admitted` record only after `add_request`.

**Test.** `test_a_broker_answers_large_batches_of_retries_without_a_second_call` and `a_session_whose_fetches_are_past_their_rate_can_still_trade`.
