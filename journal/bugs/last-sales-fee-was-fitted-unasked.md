# Lowering a last sale's fee changed its repeat, and showed a sealed order's key

**Fixed,** by undoing that outside the page.

**Found by** a tester, with `clients8-last-sales-repeat-is-another-action`, `clients8-sealed-sale-with-a-fee-shows-its-key` and `clients8-last-sale-cannot-be-moved`.

**How it showed.** `resolve` called a sale's repeat another action, so the sale could be made twice. A sealed sale read its balance with a pass. A sale of a whole holding could not be edited, or cancelled and placed again in one batch.

**Cause.** `fit_fee` signed a rate that depended on the balance of the moment.

**Fix.** It is deleted ([1630](../1630-no-client-lowers-a-fee-unasked.md)).

**Cost.** None that lasts: [the ledger now lowers that fee](fee-bars-the-last-sale.md).

**Tests.** Python's `test_a_sales_repeat_is_the_same_action_whatever_is_left`.
