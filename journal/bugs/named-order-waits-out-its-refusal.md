# A resting order with a client id learnt its refusal only after 15 s

**Fixed.** An earlier fix was undone.

**Found by** reading [entry 410](../410-barring-every-order.md).

**How it showed.** Brokers turned the order away in an overload. Whether it had run was known only at its admit-by time. So it was for an order whose caller had chosen its id.

**Cause.** Clients end that doubt with [a bar](overload-cancels-an-order-that-rests.md), but spared such orders.

**Tried, and undone.** We took the exception for a leftover from when the bar was a cancel, and deleted it in Rust and Python. The refusal then came at once.
But an independent test repeated an open, half-filled order during 3 s of overload, and got `NeverRan` in place of its first answer. That is true of the repeat, but a program would take it to be about the order. An ioc with a client id had that fault all along.

**Fix.** Every order is barred. The bar carries its order's client id, and is refused if another try may have run under that. The try is then sent again, and gets the first answer. [Entry 1420](../1420-a-bar-that-asks.md) has the options and the figures.

**Test.** `client` `one_with_a_client_id_learns_its_refusal_as_soon_and_for_one_bar` and `a_repeat_that_is_turned_away_is_told_of_its_first_try_once_there_is_room`; `market` `bars`; and on real peers, Python's `test_the_repeat_of_a_half_filled_order_finds_it_in_an_overload`.
