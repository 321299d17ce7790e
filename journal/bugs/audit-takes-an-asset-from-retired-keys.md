# The audit believed in an asset that only retired keys had admitted

**Found by** an independent test of listing.

**How it showed.** Retired founders ran a rival network, and admitted their own TIN. Through a broker that mixed the two, the audit gave "audit ok" and a supply of 7 for 1,000,000.

**Cause.** It learnt the assets before it learnt the members, and never looked back.

**Fix.** Only present members' word counts. The audit asks those who answered for their handovers, and asks anew if a signer turns out retired. It checks once more after the survey that confirms the members, since a broker may answer the two differently. Saved files already judge a charter's headers with their own, and `status` takes newcomers only from peers that hold their seats.

**Cost.** One more request for each founding group.

**Test.** `an_audit_takes_no_asset_from_retired_keys` in `crates/cli/tests/voting/auditing.rs`.
