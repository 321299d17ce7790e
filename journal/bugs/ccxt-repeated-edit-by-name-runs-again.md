# A repeated CCXT edit by name ran again

**Fixed.** It was in no release.

**Found by** an independent test with CCXT's own calls.

**How it showed.** A program edited an order by its `clientOrderId`, restarted, and repeated the call. A third order took the place of the second, at the back of the queue. If the edit had traded whole, the repeat raised `OrderNotFound`.

**Cause.** Such an edit runs under the id `edit of OLD`. Once [the replacement inherited the name](ccxt-edit-drops-the-name.md), a repeat found the replacement, and so took another id. Only the client's memory still knew `OLD`.

**Fix.** If the name's holder has ended, or has the amount and price that are asked for, the client reads which order it replaced, and first sends the edit for that one. The ledger gives the first answer if the terms are the same. If not, the holder is edited. An edit to another price or amount costs no more than before.

| Option | Verdict |
|---|---|
| Return the holder if its terms match | Needs no history, but is a second copy of the ledger's comparison, and gives no first answer. |
| Always send it for the replaced order first | A read and a commit more for every edit. |
| Only if the holder could have come from it (chosen) | Usual edits pay nothing. |

**Limits.** A name alone cannot tell a repeat from a new edit once the order has been edited or reduced again, so that runs as a new one. So does a repeat whose order rests and whose request has been pruned. If that order has ended, the call raises `MayHaveRun`.

**Tests.** Python's `test_a_program_that_has_restarted_gets_the_first_answer_to_an_edit_by_name` and `test_a_name_follows_its_edits_until_the_last_has_ended` fail without the fix. `test_before_it_ccxt_still_edits_and_cancels_by_name` repeats one in format 6.
