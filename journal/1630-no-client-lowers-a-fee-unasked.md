# No client lowers a fee unasked

To let [a last sale empty an account](1582-the-last-sale-pays-less.md), every client read the balance before a sale with a fee, and signed a lower rate if it had to. A tester found [three bugs](bugs/last-sales-fee-was-fitted-unasked.md) in that within the hour.

**The wrong guess** was that one comparison could make up for a repeat that differs from its first try. The ledger, `resolve`, a cancel by a retry's id and a look-up each compare the two as well.

| Option | Outcome |
|---|---|
| Teach every comparison about a lower rate | The ledger's is a fingerprint, and cannot learn it. The read would still show a sealed order's key. |
| Let the ledger escrow what fee it can | The right end, since it also reaches HTTP, edits and CCXT. Not built: an order that waits for funds needs a rule for when to stop waiting, and the audit and the checker must follow. There was no time to test that. |
| Undo all of it | Sound, but a customer on the page has no way to choose a rate. |
| **Lower it only in a preview** | Kept. The page already has the balance, shows the lower fee, signs what it showed, and never repeats an order. A program can ask for the same rate, and then repeats that. |

These were judged by reading. A sale with a fee makes no read again, where it made one.
