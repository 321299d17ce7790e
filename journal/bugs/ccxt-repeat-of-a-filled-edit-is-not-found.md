# CCXT's repeat of an edit with no side failed once it had filled

**Fixed.**

**Found by** a tester, with `clients9-ccxt-repeat-of-a-filled-edit-is-not-found`.

**How it showed.** It raised `OrderNotFound` or `BadRequest`, in place of the first answer.

**Cause.** The side came from the open order, or was passed on as `None`.

**Fix.** An edit by `clientOrderId` first learns its side: from the open order, or else from the group that holds the id.

**Cost.** One more read, if no side is given. If a bid and an ask have both had the id and ended, it asks for the side.

**Test.** Python's `test_ccxt_repeats_an_edit_with_no_side_that_has_filled`.
