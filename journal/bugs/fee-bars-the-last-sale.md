# With a firm's fee, the last of a holding could never be sold

**Fixed.** Found by a tester, who used the page in Chromium as a newcomer would.

**How it showed.** A customer bought 0.001 BTC on a page with a fee. Max then gave 0.000, and a sale of 0.001 was refused. Every client had the same limit.

**Cause.** A sale's fee is paid in the asset that is sold, on top of its size, and sizes come in steps.

**Fix.** The ledger gives the one size that empties an account the rate that its balance still covers (O2, [1940](../1940-the-ledger-lowers-a-last-fee.md)). So it holds for every client, and for HTTP. Before that the page alone [signed a lower rate](../1582-the-last-sale-pays-less.md), and doing so in every client [caused worse bugs](last-sales-fee-was-fitted-unasked.md).

**Cost.** The firm loses up to about one step of size on such a sale, which for a small holding is the whole fee. A sweep, and an order that needs a bond, still need their whole fee.

**Tests.** The ledger's `the_sale_that_empties_an_account_pays_the_fee_that_is_left_and_can_be_moved`, the command line's `a_sale_with_a_fee_can_empty_an_account_and_be_repeated`, and the property in `last_sale.rs`.
