# Pages of candles lost trades

**Partly fixed:** not for trades from before format 6.

**Found by** an independent test of the HTTP API.

**How it showed.** Where a group's own candles met those that the broker builds, the trades of the last moment were in neither.

**Cause.** The group counts a trade at its own time, and the broker counted it when it was published.

**Fix.** Built candles go by each trade's time. A page reads on until no older delta can add to it, and the next starts at the newest delta that has a trade left over.

**Cost.** A page reads one more second of deltas. One that is cut short may have several partial candles.

**Far clocks.** That still missed a trade that was dated after its delta by over a second more than any other on the page. A page now also reads the group's watermark, whose leads bound every such date (S5). That costs one read, so a page at a cursor needs its group to be up. Trades from before format 6 have no leads, and keep the margin of a second.

**Test.** `pages_of_every_size_have_each_trade_once_and_at_its_own_time` and `pages_have_the_trades_from_when_the_other_groups_clock_was_far_ahead`.
For older trades the expected failure is `known_issue_pages_lose_such_trades_from_before_groups_kept_leads`.
