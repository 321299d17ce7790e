# Dust and its payers

**Problem.** Past 256 a day, transfers below a bond reached their payee as one sum. With EUR 6 billion issued a bond is EUR 30, and 44 of 300 withdrawals of EUR 20 reached the issuer with no account.
A shop had the same loss. And a stranger could bring it on anyone for EUR 2.56, by using up the allowance with single cents.

| Option | Verdict |
|---|---|
| Never pool for the reserve | A flood of cents then makes the issuer's statement as long as it likes. |
| Refuse what would be pooled | No loss, but every day's 257th small withdrawal is refused, and a stranger can see to that at midnight. |
| Past the allowance, the payer locks a bond | Whoever withdraws its last EUR 20 has none. |
| An allowance for each payer | Keys are free. |
| A sum for each payer | Again keys are free, so it needs a bound as well, and a new record. |
| **A floor that rises with use** | Built, with the counter that was there. |

After n small transfers in a day, the next is listed if it is over n/65,536 of a bond. These figures are computed for a bond of EUR 30:

| Small transfers so far | The floor | Paid to the payee, at least, to raise it that far |
|---|---|---|
| 256 | EUR 0.12 | EUR 2.56 |
| 2,200 | EUR 1 | EUR 1,100 |
| 22,000 | EUR 10 | EUR 110,000 |
| 65,536 | EUR 30 | EUR 983,000 |

So a history grows by at most 65,536 small lines a day, where it was 256. That many cost as much as half their number of whole bonds, which were always listed.

Below the floor, a withdrawal is refused as `too_small`, and the customer keeps the money. The issuer pays real withdrawals back, so a customer can raise the reserve's floor at no cost, but under its own name.

Any other payee still gets such dust as a sum. It has the money and owes nothing, and the payer's certified answer names both. Refusing there too would have deleted the pools, but also ended every stream of cent payments after its 256th.
