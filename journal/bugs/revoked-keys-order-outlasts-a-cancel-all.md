# A revoked key's order outlasts a cancel-all

**Open.** A tester found it with `ledger8-revoked-keys-order-outlasts-cancel-all`. [Entry 1551](../1551-what-a-revoked-key-leaves.md) had taken this case to be safe.

**How it showed.** A leaked key read the session number of its owner's program from history, and sold at a tenth of the price in that session, with a high sequence number. The owner revoked the key, and that program then cancelled all. The sale stayed open, and the thief bought it.

**Cause.** A stop spares an offer of its own session with a higher number, unless it cites that offer's height. `is_overtaken_by` in `stops/purge.rs` does not ask which key signed the number. A cancel-all reads nothing before it is signed. No fix was tried.

**Test.** `known_issue_a_revoked_keys_order_outlasts_a_cancel_all_of_the_session_that_it_named`, in `market`.
