# A third revocation fails the stop of a key that was never granted

**Found by** an independent test of [the refusal `grant_ended`](../571-what-a-key-with-no-right-is-told.md), which caused it.

**How it showed.** An account held nothing in a newcomer, and had revoked three viewing keys there. A live bot with no grant there then got `grant_ended`, so its stop over all assets failed. The stop still ran in the other assets.

**Cause.** A group remembers two revoked keys for an account with less than a bond. Past that, `may_have_traded` takes every key for a revoked one.

**Fix.** Only a trading key that is revoked while its account has funds in escrow can have left orders. The account keeps four bytes of each such key for good: 4,096 of them, or 64 with less than a bond. A stop fails if its key is among those, or among the last revoked. Only past that room, or after an upgrade that finds escrow and a forgotten revocation, does every unknown key's stop fail.

**Cost.** At most 16 KB of checkpoint for an account, or 256 bytes.

These were weighed on paper:

| Option | Verdict |
|---|---|
| Refuse so only if the account has orders there | It tells a stranger whether it has. |
| Refuse so only the keys that are remembered | A forgotten key's stop would succeed with its orders left. |
| Note whether any forgotten key could ever trade | It tells a stranger what kind of keys were revoked, and three trading keys still reach it. |

**Test.** `market` `newcomers::a_newcomer_fails_the_stop_of_a_key_that_may_have_left_orders_however_many_were_revoked`.
