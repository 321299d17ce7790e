# With a firm's fee, the last of a holding could never be sold

**Partly fixed:** on the page. Found by a tester, who used the page in Chromium as a newcomer would.

**How it showed.** A customer bought 0.001 BTC on a page with a fee. Max then gave 0.000, and a sale of 0.001 was refused. CCXT had the same limit.

**Cause.** A sale's fee is paid in the asset that is sold, on top of its size, and sizes come in steps.

**Fix.** A preview gives the sale that empties an account the rate that its balance still covers ([1582](../1582-the-last-sale-pays-less.md)), and the page signs that.

**Open** in the libraries, CCXT and the command line, where the caller must lower the rate. Doing it for them [caused worse bugs](last-sales-fee-was-fitted-unasked.md), and was undone. The expected failure is `known_issue_a_sale_with_a_fee_can_empty_an_account_and_be_repeated`.

**Cost.** The firm loses up to about one step of size on such a sale, which for a small holding is the whole fee.

**Tests.** "with a firm's fee, what was bought can all be sold" in `page-prices.test.js`, and the property in `last_sale.rs`.
