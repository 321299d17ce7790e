# Freqtrade bought twice after a group paused

**Found by** an independent test with the real Freqtrade.

**How it showed.** Two EUR members paused for 12 s. `create_order` raised `RequestTimeout` after 9 s of its 30, Freqtrade ordered again, and both filled.

**Cause.** The client reports a partition within 10 s, and counts on a repeat under the same client id. Freqtrade gives none.

**Fix.** CCXT follows an order or transfer with no client id for the whole `timeout`, and [under Freqtrade](../541-what-freqtrade-takes-for-granted.md) for up to a day.

**Cost.** Freqtrade does nothing else while an order has no outcome. One that is killed meanwhile knows nothing of that order.

**Test.** `test_an_order_with_no_client_id_gets_the_whole_timeout`, and `test_freqtrades_order_is_followed_past_the_timeout`. The real program holds one position after pauses of 12 and 45 s.
