# The last sale pays a lower fee

A sale's fee is more of the asset that is sold, and sizes come in steps. So a customer of a firm with a fee [could never sell the last step](bugs/fee-bars-the-last-sale.md), which on the test network is worth 60 EUR.

| Option | Outcome |
|---|---|
| Take a sale's fee from its proceeds | The best end, but it changes fills, the audit, statements and every stored history's meaning. Too large for a fix. |
| Let the ledger cap the fee at what is free | It would reach HTTP too. But the signed order would no longer say what it pays, and the audit must follow. |
| Sign again with a lower rate after `insufficient_funds` | No read in the usual case. Rejected, since a second try could be signed after a cancel by its client id. |
| Waive the fee on any sale of a whole balance | The firm would lose its whole fee on a sale of any size. |
| Read the balance first, and lower the rate only for the one size that empties the account | Built. A grant caps the rate, so a lower one needs no new right. |

With steps of 0.001 and a fee of 0.2%:

| Holding | Most before | Most now | Its fee | The whole fee would be |
|---|---|---|---|---|
| 0.001 | 0 | 0.001 | 0 | 0.000002 |
| 0.100 | 0.099 | 0.100 | 0 | 0.0002 |
| 1.166 | 1.163 | 1.164 | 0.002 | 0.002328 |

So a firm earns nothing on the sale of a whole holding of under about 500 steps. Only the first option would mend that. A rate is in millionths, so up to a millionth of the holding can stay behind. So does a balance of less than one step, as it does with no fee.

**A wrong guess.** The first rule was "the balance lacks less than one step". A property test found holdings that lack a little more, because the extra step has a fee too.

A repeat under a client id sees another balance, and so signs another rate. The clients therefore take a first try that differs only by a lower rate for the same order.

The read before each sale was [later undone](1630-no-client-lowers-a-fee-unasked.md). Only the page now lowers the rate.
