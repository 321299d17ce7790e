# With a firm's fee, the last of a holding could never be sold

**Fixed.** Found by a tester, who used the page in Chromium as a newcomer would.

**How it showed.** A customer bought 0.001 BTC on a page with a fee. Max then gave 0.000, and a sale of 0.001 was refused. CCXT had the same limit.

**Cause.** A sale's fee is paid in the asset that is sold, on top of its size, and sizes come in steps.

**Fix.** The sale that empties an account is signed with the rate that its balance still covers ([1582](../1582-the-last-sale-pays-less.md)). The libraries, the page and the command line share that rule. FIX has no fees, and over HTTP the caller chooses the rate.

**Cost.** One read of the balance before each sale with a fee. The firm loses up to about one step of size on such a sale, which for a small holding is the whole fee.

**Tests.** "with a firm's fee, what was bought can all be sold" in `page-prices.test.js`, `a_sale_with_a_fee_can_empty_an_account_and_be_repeated`, and the property in `last_sale.rs`.
