# A question about a client id was stored as an order

**Fixed.** Found by a tester, with `record10-crash-in-a-look-up-lists-an-order-that-never-was`.

**How it showed.** A program was killed during `fetchOrderByClientId`. `unfinished()` then listed an order under the client id of one that had filled, and `resolve` said that it had not run.

**Cause.** The client asks who holds an id by signing an order for nothing. The signer and the store were told that it was an order.

**Fix.** Such an action has the kind `question`, by the same `only_asks` that keeps it from counting as an earlier try.

**Test.** JavaScript's "asking who has a client id stores no order".
