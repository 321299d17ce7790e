# A retry with a bad pass is told `timeout`

**It is open.** A retry under a client id should get the first answer, and a pass that does not hold should get `bad_pass`.

**Found by** an independent test of the HTTP API (`lead-retry-with-bad-pass-is-timeout`).

**How it shows.** An ioc fills. Its retry, signed anew, bears a pass for another broker, as after a failover. It is told `timeout`: the order "has no certified answer yet and may still run". With no pass, the retry gets the first answer.

**Cause.** From reading the code: the fetch of the first answer is refused for the pass, and `Outcome::wait` in `crates/api/src/calls/outcomes.rs` reports every failure of that fetch but `NoSuchHistory` as a timeout.

**A way to fix it.** Have `Outcome::wait` hand on the refusal as `bad_pass`, or fetch the first answer as it does for a retry with no pass. Not tried yet.

**Test.** `cli` `operating` `privacy::known_issue_a_retry_with_a_pass_for_another_broker_is_told_timeout`, which is expected to fail.
