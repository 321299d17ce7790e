# A bid that was cancelled in a short cut stayed in its book

**Fixed.** A tester found it with `ends10-ask-is-refused-for-a-bid-cancelled-in-a-short-cut`.

**How it showed.** In a market with a delay of 1 s, a sender confirmed a cancel in a cut of 3 s. Just after the healing, a post-only ask was refused as `would_take` for that bid, and a sale came out short.

**Cause.** The end waited for the delay all over again in the book. Only a book that is down skips that, and only a saved bid told it of the outage.

**Fix.** In a market with a delay, a sender that does an end by itself says that it is alone. That puts the book down, and ends the delays of the sender's ends that it has.

**Cost.** Such a cut has takers refused for one round trip after it heals.

**Test.** `a_bid_that_was_cancelled_in_a_short_cut_does_not_wait_for_the_delay_again`, in `market`.
