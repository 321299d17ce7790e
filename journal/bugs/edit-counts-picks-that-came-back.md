# The second edit of a chain counted lots that had not traded

**Found by** the audit, in simulator seed 23003078. An answer said `counted: 2` of a chain that had traded nothing.

**Cause.** The book sized the first edit by two picked lots, whose fill then aborted. That edit's own answer was corrected. The sender then ended it alone for the second edit (D18), and its row went at once. With no row, the second edit fell back on a copy that had been taken a moment before the correction. Balances were right.

**Fix.** An order's answer passes its true count to the edits that replace it. The book's count stays beside it, since it tells whether picks have come back.

**Test.** In `market`, `one_book::interplay::nor_does_the_next_edit_of_that_chain`.
