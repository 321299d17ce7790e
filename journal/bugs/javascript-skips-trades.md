# JavaScript's cursors skipped trades in silence

**Fixed.**

**Found by** a tester, with `clients7-js-page-cursor-skips-trades` and `clients7-js-resume-loses-trades`.

**How it showed.** Where only the quote asset had pruned, a page's cursor passed over the trades that settled during its call. And a stream's error had no `resume`, so a program started again from the present.

**Cause.** `from_the_base` dropped the trades from `until` on, and kept a cursor that was past them. `HarbourlineError` did not copy two fields.

**Fix.** That page's cursors, and each of its trades', now say both where to read from and up to which time trades have been shown. The error has every field.

**Cost.** None.

**Tests.** "a stream that fails says where to resume", in `faults.test.js`, and the pages that `lived.test.js` reads while it trades.
