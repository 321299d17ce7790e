# A third revocation fails the stop of a key that was never granted (open)

**Found by** an independent test of [the refusal `grant_ended`](../571-what-a-key-with-no-right-is-told.md), which caused it.

**How it showed.** An account held nothing in a newcomer, and had revoked three viewing keys there. A live bot with no grant there then got `grant_ended`, so its stop over all assets failed. The stop still ran in the other assets.

**Cause.** A group remembers two revoked keys for an account with less than a bond. Past that, `may_have_traded` takes every key for a revoked one.

**Not fixed.** These were weighed on paper, and none was built.

| Option | Verdict |
|---|---|
| Refuse so only if the account has orders there | It tells a stranger whether it has. |
| Refuse so only the keys that are remembered | A forgotten key's stop would succeed with its orders left. |
| Note whether any forgotten key could ever trade | The likeliest. It tells a stranger what kind of keys were revoked, and three trading keys still reach it. |

Until then, name the assets in the stop, or grant the key in the newcomer.

**Test.** `known_issue_a_third_revocation_fails_the_stop_of_a_key_that_was_never_granted` in `crates/market/tests/ledger/rights.rs`.
