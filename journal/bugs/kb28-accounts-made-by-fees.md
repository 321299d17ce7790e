# Fees added accounts with no bond

**Found by** reading the code (part of KB28).

**How it showed.** In the ledger's tests, a fee made a new account in a group whose free room was used up. Two accounts that trade with each other could add one for each trade, without end.

**Cause.** A transfer to a new account takes a bond there. A fee's payee was entered when the fill settled, with no check.

**Fix.** `Rule::KnownFeePayees`. Past the free room, an order whose fee would add an account is refused as `bond_needed`. Accounts that trades make are bounded by that too, since a trader must first have funds somewhere.

**Cost.** In a group with 16 million accounts, a new broker needs one transfer before it can take fees. Tiny fees still lengthen their payee's history.

**Test.** `market` `room::a_fee_adds_no_account_past_the_free_room_until_a_transfer_has_paid_for_it`. `known_issue_a_strangers_tiny_fees_lengthen_their_payees_history` is expected to fail.

**Not chosen.** A bond from the order. An ioc may be refused after its escrow, and must then have changed nothing. Pooling tiny fees as dust: that needs a record which is in the payer's history alone. `Trickled` is an action's answer, and released clients reject a new record.
