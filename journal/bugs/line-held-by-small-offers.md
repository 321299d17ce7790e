# Two keys can hold up a side of a market

**Fixed.**

One key rests thousands of one-lot offers, and the other takes them in one order. With round trips of 400 ms, 9,000 offers get another trader's ioc refused as `contended`. Makers' cancels wait behind that line too.

**Cause.** An order keeps its place between its fills (C11), and has 1,024 trades in each round trip. [242](../242-limits-of-priority.md) has the options.

**Test.** `market` `overtaking::known_issue_two_keys_hold_up_a_side_of_a_market_by_trading_small_offers`.

**Tried.** [Giving up the place](../762-waits-that-were-tried.md) lets later claims pass.

**Weighed, and not built.** Ending an ioc's further fills once others have waited 1 s. A one-lot order could then cut anyone's large order short, and a gtc, which must stay fillable, would hold the line as before.

**In format 7** ([1000](../1000-one-matching.md)) it is fixed: a book picks all of an order at once, and its fills run side by side. Test in `market`: `overtaking::two_keys_that_trade_thousands_of_small_offers_hold_up_nobody`.
