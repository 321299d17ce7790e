# A revoked key's order outlasted a cancel-all

**Fixed.** A tester found it with `ledger8-revoked-keys-order-outlasts-cancel-all`. [Entry 1551](../1551-what-a-revoked-key-leaves.md) had taken this case to be safe.

**How it showed.** A leaked key read the session number of its owner's program from history, and sold at a tenth of the price in that session, with a high sequence number. The owner revoked the key, and that program then cancelled all. The sale stayed open, and the thief bought it.

**Cause.** A stop spared an offer of its own session with a higher number, unless it cited that offer's height. It did not ask which key had signed the number.

**Fix.** The number counts only if the stop's own key signed it, or the owner's. To distrust only revoked keys was weighed, but then a cancel-all that is sent just before the revocation misses the order too.

**Cost.** If two granted keys share a session, one's cancel-all ends an order of the other's that overtakes it. The book goes by numbers alone, so such an order ends one fence and delay later than the rest, before the answer.

**Test.** `no_revoked_keys_order_outlasts_a_cancel_all_of_the_session_that_it_named`, in `market`.
