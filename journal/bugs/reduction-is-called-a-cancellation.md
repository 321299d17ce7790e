# A reduction was reported as a cancel

**Fixed.**

**Found by** a tester, with `record8-reduction-is-called-a-cancellation`.

**How it showed.** A client that had not placed an order reduced it while reads were slow, or resolved an old reduction. Python gave a `Cancellation`, and the order then filled.

**Cause.** Only `amount` tells the two apart, and it needs the order's market. The client gave one read 1 s to learn that, and otherwise left `amount` out.

**Fix.** The market comes from the signed reduction, or else from the order's fate or its request. With none of those the call fails, and says that the order was reduced.

**Cost.** None. It saves a read.

**Test.** Python's `test_a_reduction_is_not_called_a_cancel_while_reads_are_slow`.
