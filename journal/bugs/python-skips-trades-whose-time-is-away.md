# Python skipped public trades whose time was away

**Found by** reading the code, after [three bugs of the kind](history-away-taken-for-pruned.md).

**How it showed.** A later commit may publish a trade, whose time then takes another read. If only a member that was away kept that header, lists and candles lacked the trade with no flag,
`watch_trades` passed it for good, and `fetch_last_trade` gave `None`.

**Cause.** `Tape` took any end of history for pruning.

**Fix.** A list of the latest trades or candles sets `history_away`. The other calls raise `HistoryAway`.

**Cost.** Those calls fail until that member is back.

**Test.** `test_a_public_trade_whose_time_is_away_is_not_skipped`. It forces the second read, and does not cover candles.
