# The example bot did less than its guide says

**Fixed.** A tester found these by following the guide for market makers.

| Script | How it showed | Cause, and fix | Python's test |
|---|---|---|---|
| `user7-restarted-bot-passes-its-max-position` | Each restart bought the whole limit anew. | It started from 0. It now saves its position and cursor in one file, and counts the last run's trades before it quotes. | `test_a_restarted_bot_keeps_its_position` |
| `user7-stopped-bot-cancels-later-orders` | 10 s after a clean stop, the owner's other orders were cancelled. | It left the account's switch armed. Its own now ends only its own orders. | `test_a_bot_that_is_stopped_leaves_no_switch_armed` |
| `user7-example-bot-dies-of-an-outage` | An outage of 45 s ended it with a traceback. | It did not catch its stream's `Unavailable`. It now goes on from its cursor. | `test_a_bot_goes_on_when_its_stream_of_trades_fails` |
| `user7-dead-bots-bid-stays-beside-another-bot` | A dead bot's bid stayed, and was hit 25 s later. | Two bots renewed the account's one switch in EUR. The bot now sets its session's own (O18), by `own_orders`. That covers only what was signed up to its last setting, so the client repeats the setting ahead of each order. | `test_a_dead_bots_bid_ends_beside_another_bot` and the next |

The tests failed before their fixes.
