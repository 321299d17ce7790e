# A chained edit counts a pick whose fill has aborted

**Fixed.** The product was wrong, and not the check.

**Found by** simulator seed 200116: "counts 1, and 0 have traded".

**How it showed.** An edit was placed less one picked lot, whose fill then aborted. A later fill held the new order, and fell into doubt. A second edit of that order placed nothing, rightly, but its answer said `counted: 1` though nothing had traded. No funds were wrong.

**Cause.** The first edit had [learnt its true count](../1011-an-edit-counts-what-has-traded.md), but that reaches its row only with its answer, which waited for the later fill. No edit waits for a fill in doubt, so the second read the row before then, and got the book's count.

**Fix.** `count_of` takes the count that an unanswered order has learnt, if it has. That is the number which its row would get.

**Test.** `nor_does_an_edit_that_gives_up_on_a_later_fill_in_doubt` counted 1 without the fix.
