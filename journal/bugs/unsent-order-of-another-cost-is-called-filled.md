# An unsent order was called filled, if another with its client id differed only in its cost

**Fixed.** Found by a tester, with `ends10-resolve-calls-an-unsent-order-of-another-cost-filled`.

**How it showed.** A market buy for 5,000 was never signed. It ended with the id of a buy for 500 under the same client id, and `resolve` said that it had filled. A fee or a time in force did the same.

**Cause.** [The rule for an earlier try](../1800-what-counts-as-an-earlier-try.md) compared a list of terms of its own, which left some out.

**Fix.** An order is built as the call would build it, and compared whole, as a signed repeat is. Edits, takes, sweeps and transfers compare all that they state, with the memo.

**Test.** Python's `test_an_unsent_order_with_other_terms_does_not_get_an_earlier_ones_id`.
