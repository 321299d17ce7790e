# Fees added accounts with no bond

**Partly fixed.**

**Found by** reading the code (part of KB28).

**How it showed.** In the ledger's tests, a fee made a new account in a group whose free room was used up. Two accounts that trade with each other could add one for each trade, without end.

**Cause.** A transfer to a new account takes a bond there. A fee's payee was entered when the fill settled, with no check.

**Fix.** `Rule::KnownFeePayees`. Past the free room, an order whose fee would add an account is refused as `bond_needed`. Accounts that trades make are bounded by that too, since a trader must first have funds somewhere.

**Cost.** In a group with 16 million accounts, a new broker needs one transfer before it can take fees. Tiny fees still lengthen their payee's history.

**Test.** `market` `room::a_fee_adds_no_account_past_the_free_room_until_a_transfer_has_paid_for_it`. `known_issue_a_strangers_tiny_fees_lengthen_their_payees_history` is expected to fail.

**Not chosen.** A bond from the order. An ioc may be refused after its escrow, and must then have changed nothing.

**Why tiny fees stay.** A fee must be in its payer's history, or the payer's statement does not add up. `FeePaid` is the only record for one, and released clients count it in both accounts' histories and reject a commit whose count differs. They also reject a new record. These ways round were weighed, and none was built:

| Way | Why not |
|---|---|
| `Trickled` in place of `FeePaid` | It is a transfer's answer. Released clients would take it for the order's, and show the trade with no fee. |
| `FeePaid` to a stand-in account, and `Pooled` for the payee | The payer's statement would name a payee that it never signed. |
| Waive or refuse small fees past a daily allowance | A broker's real fees are as small, and come from any account. A stranger could use up the allowance, and take away the broker's income or its customers' orders. |
| Only accounts that have agreed take fees | That is a new action, and every released broker's orders would be refused until it was sent. |

**No new record would help either.** Three promises meet: every fee is paid as signed (O2), a statement has every fee, and an order may name any account as its payee. A stranger can place the same orders as a broker's real customers, so no rule tells them apart. Then n fills in n commits give the payee n rows, unless a fee is pooled, waived or refused, and each of those breaks one of the three for the real customers too. The bound on dust (O15) is promised only of transfers.
