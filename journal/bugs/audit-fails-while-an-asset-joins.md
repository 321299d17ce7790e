# The audit called an honest broker a forger when an asset joined

**Found by** an independent test of the operator's tools.

**How it showed.** An asset joined in the first seconds of `audit --from`, which then failed with "the broker sent a forgery".

**Cause.** The audit asked for every group's head, and verified by the list that it had made earlier. Past that, the `Joined` record would have added a group with no history.

**Fix.** It asks for the groups that it knows. One that joins later is outside its scope, and a warning names it.

**Cost.** Covering the new asset takes a second run.

**Test.** `an_asset_that_joins_during_an_audit_fails_nothing` in `crates/cli/tests/voting/auditing.rs`.
