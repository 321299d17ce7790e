# A transfer's client id ends with its key

**Fixed.** It needed no fault.

**Found by** following the brokerage guide on real peers.

**How it showed.** A teller key deposited 10,000 EUR under the client id `sepa-4711`, and was then revoked. The same command with the next teller key paid again.

**Cause.** A client id belongs to the owner and the signing key together (O9). So a transfer's id holds for good only against the key that signed it.

**Test.** `market` `transfer_ids::a_deposit_pays_once_though_its_key_is_replaced`.

## The fix

- A transfer takes its id under the paying account, and its refusal bars the held tries of every key.
- A key whose grant does not allow the transfer is refused at once. It cannot take or bar the id, and is told nothing of another key's transfer. A daily limit that is used up does not count as that.
- The id is filed under the signing key too. Otherwise a revoked key's retry would be refused, as if it had paid nothing. So that key is still told of its own transfer.
- Before rules 5 only owners could transfer, so those ids hold as they are, and both clients' `old_transfers` need no change. An id that was stored only under a key is looked for under each key that the account remembers.
- The auditor, the checker, both clients' lists of tries and the manual follow. The simulator's check already goes by the owner.

**Costs.** A key's named transfer keeps two rows in place of one, so it uses twice the free room. A new id takes a lookup for each remembered key. Neither was timed.

**Passed with it:** all 486 tests of `ledger`, 200 simulated seeds, the client's `whole`, Clippy and Python's lints. On real peers: `cli`'s `released` tests and `keys_transfers_and_mistakes`, and Python's `test_trading.py` and `test_once.py`, where a new test replaces the key.
Five of the seven tests in `transfer_ids` fail without the ledger's change. The other two guard what held before.

No retry by another key is in the simulator's or the checker's workload. There is no doctored history for it.

**A second fault.** While a key's transfer waited for funds, its order could take the same id. The paid transfer's retry was then called another action, which invites a second payment.
The waiting transfer now holds the key's id too (`a_transfer_that_waits_for_funds_keeps_its_id_from_its_keys_order`).

**Left.** A key that has lost its right got `not_authorised` even if another key had paid. That is [since fixed](paid-retry-is-refused.md).
