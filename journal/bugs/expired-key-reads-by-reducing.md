# An expired key read its owner's orders

**Fixed.**

**Found by** an independent test of the known bugs, on real peers.

**How it showed.** The key sent a reduction to a size above any order's, for each id in the public records. That changed nothing, and its answer said which offers were the owner's, with their sizes and fills.

**Cause.** An expired key [may cancel](expired-key-cannot-cancel.md), and a reduction counted as a cancel.

**Fix.** It may reduce only to nothing, which is a cancel.

**Left.** It can still cancel until it is revoked, as O7 promises, and a cancel's answer says what that order had filled.

**Test.** `market` `rights::an_expired_key_reads_no_order_by_reducing_it`, which fails without the fix.

## Why what is left is taken for no bug

| Promise | Why it holds |
|---|---|
| From its expiry a key can only cancel and stop (O7) | That is this behaviour. Without it a bot's orders [stay with no way to end them](expired-key-cannot-cancel.md). |
| It reads nothing (A3) | It gets only the answers to its own cancels and stops. |
| A key acts only as its grant allows | A key that could not trade cannot cancel either, and a revocation ends even this. |

It can also end orders that were placed after its expiry, since an offer does not keep its signer.
