# Withdrawals went on to a leaked reserve key

**Fixed.**

**Found by** using the exchange as a brokerage would.

**How it showed.** An issuer emptied its reserve and revoked its key. A customer's next `withdraw` still paid that account, and the thief spent it.

**Cause.** An account is its key, and an asset's reserve is fixed when the asset is founded. The issuer had no way to tell the ledger.

**Fix.** `key close-reserve` has every later transfer to the reserve refused, so customers keep their money. So is a new order with a fee for it, which an independent test found that the first fix had missed. Open orders still pay the fees that they signed. Nothing reopens it, since the thief can sign whatever the issuer can. It needs no funds, and the audit checks it.

| Option | Verdict |
|---|---|
| The members name a new reserve | Three custodians could then redirect every withdrawal, and each client would need a certified read of the present reserve. |
| Revoking its own key closes it | This was the first plan. But that is also how an owner withdraws its passes, so a routine step would have ended withdrawals for good. |
| A new action | Clients of format 5 could no longer read the reserve's history. |
| **A grant of no rights to its own key** | Built. It was refused as malformed before, and every released decoder reads it. |

**What no rule can prevent.** The thief can spend the unissued supply, or close the reserve, unless the issuer is first. The ledger cannot tell the two apart. So the key need never be on a server: a granted key with a daily limit does its work.
Supply that is moved to a new account counts as issued, so bonds rise with it (O13).

**Test.** In `market` `rights`: `a_leaked_reserve_key_gets_no_withdrawal_once_the_issuer_has_closed_the_reserve` and `no_key_that_a_reserve_has_granted_can_close_it`. `test_a_closed_reserve_takes_no_withdrawal` in Python runs the command.
