# A later order took an offer that an older one could not have

**Found by** an independent check of clients' records, on real peers.

**How it showed.** In a cut, a maker's ask and then another's came to rest across the maker's bid. After the healing a new ioc took the bid, and the older ask got nothing.

**Cause.** The bid gave way in the match (O6). It was then in no cross, but claims could still take it.

**Fix.** A match notes that it leaves another owner's order across one that gives way, and tells its home. Later claims wait for that offer's close, which does not wait for them.

**Cost.** Those claims wait for a fence and the market's delay.

**Test.** `market` `turns::no_later_order_takes_an_offer_that_gave_way_in_a_match_with_an_older_one`.

**Left.** After the fix, an independent check of clients' records under faults still flagged two forms. A match passed an offer that gave way in 3 runs of 3, and a later claim took one ahead of an older post-only order in 2.

- A match pairs only offers that do not give way, as O6 says. That form has no test.
- A post-only order is held only against the best price, which leaves out an offer that gives way. So it rests across one that claims can still take. `known_issue_a_claim_passes_a_post_only_order_for_an_offer_that_gives_way` is expected to fail.

**Tried.** Claims waited for the close of any such offer that an older order crosses. An owner could then skip its market's delay with its own order, and three tests failed, among them `a_maker_cannot_skip_the_delay_by_trading_with_itself_alone`.

**In format 7** ([1000](../1000-one-matching.md)) it is fixed: one book decides both. Test in `market`: `turns::no_order_passes_a_post_only_one_for_an_offer_that_gives_way`.
