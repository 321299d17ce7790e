# The page paid or ordered twice in an outage

**Fixed.** Found by a tester, who used the page in Chromium as a newcomer would.

**How it showed.** With EUR's group frozen, a withdrawal that was entered again ran twice, with no question. So did an order after a switch of market, and one entered in each of two fresh tabs. A form said "Nothing was sent" while it paid. A payment whose answer had been pruned was not asked about. One payment could get two green notices, and after a reload a withdrawal read as a send to an unknown account.

**Cause.** The question was put together from three records: the client's journal of signed actions, late notices in `localStorage`, and a count of calls under way. Nothing was stored before the signature, the count hid this tab's own actions, and a lost answer was filed as a failure. A dialog never cleared its last error.

**Fix.** One outbox, which all tabs share, has each order and payment from the press of its button ([1580](../1580-the-pages-outbox.md)). The question and the notices both come from it. A payment's form closes once the payment is stored.

**Cost.** Four synced writes to the browser's database for each order, three of them before it is signed. The page asks more often in an outage.

**Tests.** `page-payments.test.js`, and "a payment whose answer was lost and then pruned is asked about" in `page-networks.test.js`.
