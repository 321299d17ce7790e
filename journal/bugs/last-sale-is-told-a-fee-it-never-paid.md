# The sale that empties an account was told a fee that it never paid

**Fixed.** Found by a tester, with `book11-last-sale-is-told-a-fee-it-never-paid`. No release had it.

**How it showed.** An account sold all of its 0.05 BTC with a fee of 1%. The firm got nothing, but the answer and a verified proof of the limit both told a fee of 0.0005 BTC.

**Cause.** [The ledger lowers that sale's rate](../1940-the-ledger-lowers-a-last-fee.md), and only its receipt showed so. Answers and proofs still worked the fee out from the signed rate.

**Fix.** The answer's `Effects` record has a last field, `waived_ppm`, which takes no bytes when it is 0. The ledger writes that record for a lowered sale whose answer lists a fill, and the audit requires it. A proof has the receipt, and takes the rate from its escrow.

To carry the receipt in answers would have made every answer to a sale with a fee longer, and saved ones would lack it.

**Cost.** One more record for such a sale, which a client of 0.7.0 cannot decode. A proof gives the fee as unknown for an edit of a sale that never rests and escrows less than it signed. Its receipt does not say whether the size or the rate was lowered. Its answer and the account's trades have the fee.

**Tests.** The command line's `a_last_sale_is_told_the_fee_that_it_paid`, and the ledger's `a_last_sale_that_trades_as_it_arrives_is_told_its_rate`.
