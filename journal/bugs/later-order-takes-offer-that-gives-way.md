# A later order took an offer that an older one could not have

**Found by** an independent check of clients' records, on real peers.

**How it showed.** In a cut, a maker's ask and then another's came to rest across the maker's bid. After the healing a new ioc took the bid, and the older ask got nothing.

**Cause.** The bid gave way in the match (O6). It was then in no cross, but claims could still take it.

**Fix.** A match notes that it leaves another owner's order across one that gives way, and tells its home. Later claims wait for that offer's close, which does not wait for them.

**Cost.** Those claims wait for a fence and the market's delay.

**Test.** `market` `turns::no_later_order_takes_an_offer_that_gave_way_in_a_match_with_an_older_one`.

**Not traced.** After the fix, an independent check of clients' records under faults still flagged two forms. A match passed an offer that gave way in 3 runs of 3, and a later claim took one ahead of an older post-only order in 2. Neither has a test.
