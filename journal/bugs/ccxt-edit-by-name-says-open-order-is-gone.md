# A CCXT edit by name said that an open order was replaced

**Found by** an independent test of the fixes to the clients (`ccxt-edit-by-name-says-open-order-is-gone`). It came with [the fix](lead-ccxt-edit-retry-says-not-found.md) that was being tested.

**How it showed.** Two edits of one name overlapped by 20 ms, and the first was refused after the delay for cancels. The second raised `OrderNotFound`, and the old order still rested.

**Cause.** `named_edits.py` took any `DuplicateId` for a replacement that ran, though its fate may be pending.

**Fix.** The edit waits until the holder of its id has an answer, and is then signed again. A refused action keeps no id, so only a holder that is still there has run.
If the holder has no answer within 9 s, or 16 tries all meet a rival, it raises `ExchangeNotAvailable`.

**Cost.** An edit that has lost to another takes a read of that one's fate and one more try before it says so.

**Test.** `test_founded.py` `test_an_edit_by_name_waits_for_the_fate_of_one_that_holds_its_id`, with a real rival in a market that delays cancels.
