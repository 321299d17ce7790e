# History from before format 5 keeps its faults

**Open.** It was found by reading what earlier fixes had left.

| What old history shows | Why it stays |
|---|---|
| [A trade has two times](kb10-times-of-a-trade.md) | Its terms have none. Each party's history has only its own group's commit, and the other's is private. |
| [An edit counts untraded size](edit-calls-untraded-size-filled.md) | The ledger acted on that count. |
| [A proof can be thinned](../239-counts-that-nobody-can-thin.md) | Nobody signed a count. `verify` says when a proof may lack claims. |
| [An account can be guessed](kb29-private-records-can-be-guessed.md) | The unsalted hashes are signed, and others hold them. |
| [Pooled withdrawals name no payer](user-withdrawals-lose-their-payer.md) | The reserve's history holds only their sum. |

Certified records cannot be changed, and each of these lacks something that was never signed. No fix was built.
For the last, the payers are in the asset's whole commits, as `Trickled` records. Showing those to an issuer would need a new way to read private history. Its custodians can name it as an auditor.

**Tests.** `known_issue_a_trade_from_before_format_5_has_two_times` and `known_issue_withdrawals_that_format_4_pooled_name_no_payer` are expected to fail. The other three have no test.
