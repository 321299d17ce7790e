# A new asset failed every granted key's calls over all assets

**Fixed.**

**How it showed.** A grant is for one group. So once an asset had joined, a bot's cancel-all, switch and balances raised errors that did not name it. A FIX mass cancel that had nothing to close was rejected.
CCXT's `watch_balance` never took in a new asset, with any key.

**Fix.** Such a call leaves out a newcomer that refuses the key, and names it: in a warning, in `left_out`, or in the FIX report's text. If the key is granted there later, the switch goes ahead of its first order.
A refusal is still an error in a founding asset, in one that the call names, and wherever a Python client has seen the key work or a FIX session has orders. Rust's calls give each group's result, as before.

**Rejected.** A clearer error would still stop every bot at each listing. A grant that covers future assets would give a key funds that its owner never chose to trust it with.

**Tried.** At first an asset that had been left out got only a second to answer, so that a silent broker would not slow each read. A paused group then passed for a missing grant. Now only a refusal leaves one out, and with a silent broker that takes the whole timeout.

**Limit.** A group gives the same refusal to a revoked key as to an unknown one. A program that starts after its key was revoked in a newcomer alone therefore got the warning, and no error. For stops that is [since fixed](stop-passes-over-a-revoked-key.md).

**Test.** `a_key_that_was_granted_before_an_asset_joined_goes_on_without_it`, and `clients/python/tests/test_coverage.py`.

## What is left is no bug

A key's balances over all assets leave out a newcomer in which it was revoked.

| Promise | Why it holds |
|---|---|
| A call over all assets covers each or fails, but a newcomer where the key has no grant is left out, and named (L8) | It has none there, and the asset is named. No balance of it is shown, not even zero. |
| A revoked key does nothing, and a private account is served only to its keys | To tell this key from a stranger's would serve a fact about the account to a key that may not read it. |
| After a stop, no earlier order rests | A read stops nothing. |

## A revocation that format 5 had forgotten

Such a key's stop left the asset out too, since the imported rows do not name the key. But format 5 forgot a revocation only when a later one took its place, and the key's offers are older than both. So an import into a newcomer looks for an offer that names no signer and is older than its account's last revocation. If there is one, every unknown key's stop fails there as `grant_ended`.

**Cost.** An owner's own old offer has the same effect. A key that was never granted in that asset must then be granted there, or name its markets.

**Test.** `a_stop_fails_in_a_newcomer_whose_rows_may_have_lost_its_keys_revocation`. It replaces an expected failure whose account had no offer, and so nothing to leave.
