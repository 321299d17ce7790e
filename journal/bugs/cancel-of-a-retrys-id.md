# A cancel of a retry's id left the order open

**Fixed.**

**Found by** reading, in an independent test of the clients.

**How it showed.** A trader whose retry goes unanswered has only that id. `cancel` and `reduce` said that it was not open, while the first try rested.

**Cause.** The ledger knows an order only by its first try's id.

**Fix.** If that id was answered as a duplicate of the same action, `Client::cancel` and both commands go on to the first try.

**Cost.** A cancel of an order that has ended unfilled fetches one record.

**Left.** It holds only while the ledger knows the retry's fate, and the key may read its answer. Python's `cancel_order` and HTTP do not follow the id.

**Test.** `a_retrys_id_reduces_and_cancels_the_first_try`.
