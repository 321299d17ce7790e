# The page's statement and some notices misled

**Fixed.** Found by a tester, who used the page in Chromium as a newcomer would.

**How it showed.** Six ways:

1. A statement that was downloaded some time after its tab was opened lacked what had happened since.
2. One asset that was out of reach, or not granted, left no statement at all.
3. A failure was never told if the key had been locked meanwhile, and the next preview wiped "Nothing was sent".
4. An edit of a post-only order to a crossing price destroyed it under a green notice. An amount of 0 cancelled it, and the price `6e4` closed the form with no word.
5. A cancel of all orders that failed in one asset did not name it.
6. Review passed `abc`, too large an amount and a bad checksum.

**Cause.** The statement was read once, for all assets together. Notices were dropped if their account was not shown, and the order form's errors shared the preview's box. Forms compared what was typed as JavaScript numbers.

**Fix.** The file is read at the press, from the assets that answer, and the page and the file's name say if some are left out. An end is told whichever account is shown, and the form has its own line for errors. Forms take only plain decimals, and an edit that could only end the order is refused. A cancel of all orders names the assets that did not answer.

**Cost.** An open Statement tab is read again at each change to the account, at most every 2 s. An asset that is out of reach holds it up for 10 s.

**Tests.** The last two in `page-keys.test.js`, the last two in `page-payments.test.js`, and "an edit that would only destroy the order is refused" in `page-prices.test.js`.
