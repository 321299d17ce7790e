# A stalled book held up a batch's order in another market

**Fixed.**

**Found by** a tester, with `clients9-stalled-group-holds-a-batchs-sound-order`.

**How it showed.** A market buy of BTC/EUR held a later bid in GOLD/EUR for 6 to 9 s.

**Cause.** One group's steps run in order, and the first waited its whole timeout for BTC's book.

**Fix.** After a second such a market order fails as `unavailable`, if a later step in another market is ready. The bid is now placed after 1.0 s.

**Cost.** Where a read of a book takes over a second, that market order must be sent again.

**Test.** Python's `test_a_market_order_whose_book_stalls_holds_up_no_other_market`.
