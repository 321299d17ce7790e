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

**Once its request is pruned,** a repeat ran anew, and lost the order's place. Now, if the resting order has every term that is asked for, that is the answer. It is the first try's order, or else the edit would have changed nothing. If that order has ended, the call raises `MayHaveRun`.

**Once the order has changed again,** no fix exists for a name alone. A restarted program's repeat of "1 at 1010" is the same call, on the same ledger, as a maker's that returns to 1010, which must run. So the caller can give the edit an id of its own, `editId`. It is sent for the present order, and if the ledger says that the id is used, for the order that its holder replaced. Usual edits pay nothing.

**With no `editId`,** a program that still ran remembered an edit that had no answer, and one that had restarted did not: its repeat undid a reduction that had come since. A call is a repeat only if its first try had no answer, and only the caller's machine can know that. So the note is now a file, written before the edit is signed and removed at its answer. Refusing edits with no `editId` would have broken CCXT's own call. A repeat from another machine, or from a program that died just after it was answered, still needs one. Test: `test_an_edit_with_no_answer_is_known_after_a_restart_though_the_order_has_changed`.

**Tests.** Python's `test_a_program_that_has_restarted_gets_the_first_answer_to_an_edit_by_name` and `test_a_name_follows_its_edits_until_the_last_has_ended` fail without the fix, and so do the last two of `test_ccxt_edit_retry.py`. `test_before_it_ccxt_still_edits_and_cancels_by_name` repeats one in format 6.
