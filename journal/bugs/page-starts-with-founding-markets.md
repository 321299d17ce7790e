# A page's first order went to the founding market

**Found by** the tests on [a network that has lived](../701-a-network-that-has-lived.md).

**How it showed.** On a page that `harbourline page` had just begun to serve, a purchase in a relisted market did not fill.

**Cause.** `/v1/network` started a look-up, and answered at once with what it knew: at first, the genesis file's markets. The page signed by that list until it read the next, 3 s later.

**Fix.** That call waits for its look-up, unless one has ended within 10 s. The page signs for the market that has the name in the list that it reads with each order.

**Cost.** Up to 500 ms for such a call.

**Test.** `test_a_purchase` in `test_lived.py`.
