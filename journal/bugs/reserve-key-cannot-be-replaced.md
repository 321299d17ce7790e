# A leaked reserve key cannot be replaced

**Open.** An account is its key, and an asset's reserve is fixed when the asset is founded. So the key cannot be revoked, and `withdraw` goes on paying that account.

**What is lost.** The issuer bears it. No other account can be spent, and every answer is true.

- The thief can spend the unissued supply, unless the issuer moves it first. Nothing tells those units from others.
- It can spend each later withdrawal, and read who made it. The customer's certificate still proves the withdrawal.

**The way out.** Steps 2 and 4 were run on real peers.

1. Stop paying withdrawals, and have the asset's markets halted. A halt does not stop transfers.
2. `transfer` the reserve's balance to a new account.
3. Have customers grant anew, without `--may-withdraw`, each key that had that right.
4. Use `transfer` from and to the new account, in place of `deposit` and `withdraw`. Always give a memo, so that a tiny payment is refused and not pooled (O15).

The moved supply counts as issued, so bonds and the bound on dust rise with it (O13). If the thief was first, export the balances as of the leak, add a new asset, and pay them out in that.
A reserve's key need never be on a server: a granted key with a daily limit does its work, and can be revoked.

**Why members cannot name a new reserve.** The motion would be a few lines (L3). But the command line, the API, Python and the auditor take the reserve from the genesis file or a newcomer's charter.
They would need a certified read and a record, and the ledger a row and a refusal of the old account. Three custodians could then also redirect every withdrawal, which no motion can do now.

**Tests.** In `market` `rights`: `a_key_that_is_granted_anew_no_longer_withdraws_to_a_leaked_reserve`. Expected to fail: `known_issue_a_leaked_reserve_key_can_spend_later_withdrawals`.
