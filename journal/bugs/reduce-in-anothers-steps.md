# A reduction counted in another market's lots

**Found by** a tester, on real peers. It needs no fault.

**How it showed.** Over HTTP, a bid for 10 BTC was reduced to "8" with the market TIN/EUR. It became a bid for 0.008.

**Cause.** The broker turned the size into lots by the market that the caller named, and the signed action had only the lots. Python guarded against that with a read of the order.

**Fix.** `Reduce` names its market, and the ledger refuses any other than the offer's as `wrong_market` (O17). The auditor checks that of each `Reduced` record. The action is longer by a market's number, and Python's read is gone.

**Test.** `market` `reductions::one_that_counts_in_the_lots_of_another_market_is_refused`.
