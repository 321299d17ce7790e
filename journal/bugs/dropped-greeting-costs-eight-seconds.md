# A dropped greeting costs a client 8 s

**Open.** Found by [a second reading of changed tests](../1470-a-second-reading-of-the-last-changes.md#weakened-and-now-restored).

**How it shows.** A client's only broker drops the `Welcome` of a new session. The client waits 8 s for it before it dials again. Dialling again after 2 s, beside the first session, was not tried.

**Test.** Python's `known_issue_a_broker_that_drops_one_greeting_costs_little`.
