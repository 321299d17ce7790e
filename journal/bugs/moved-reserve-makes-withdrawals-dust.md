# After the guide's steps for a leaked reserve key, withdrawals counted as dust

**Partly fixed.** A tester found it with `user7-closed-reserve-makes-withdrawals-dust`.

**How it showed.** An issuer closed its reserve of EUR 10^12, and moved that to a new account. Past the 256th payment of EUR 15 to that account in a day, those with a memo were refused as `too_small`. Those with none were paid, but shown as one sum, with no payer.

**Cause.** A bond is a 200-millionth of all that is outside the reserve (O13), and a payment under it is dust (O15). Moving the unissued supply raised it from a cent to EUR 5,000. The new account was no reserve, so it pooled dust.

**Fix.** Once the reserve is closed, an account that holds over half of the supply is its heir. Its balance counts as unissued, and dust to it is refused, not pooled. The ledger looks for one when the reserve closes, at each transfer, and at an upgrade, so it also mends a network that took these steps under 0.7.0. It gives the heir no right, so a thief gains nothing by being it.

| Option | Verdict |
|---|---|
| Freeze the bond at the closing | It would then not rise with what is issued later, and the new account would still pool. |
| The reserve names its successor | The thief can sign that too, and it needs a new action. |

**Cost.** One pass over the accounts when a reserve closes, and a field in a checkpoint's settings.

**What is left.** If over half of the supply was issued, no account is the heir. The bond then at most doubles, but the new account pools dust.

**Tests.** `the_supply_of_a_closed_reserve_stays_unissued_in_the_account_that_it_is_moved_to` in `market`, and Python's `test_withdrawals_go_on_after_a_leaked_reserve_is_moved`, which was an expected failure. `known_issue_a_moved_reserve_with_under_half_of_the_supply_pools_withdrawals` shows what is left.
