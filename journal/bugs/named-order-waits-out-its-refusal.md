# A resting order with a client id learns its refusal only after 15 s

**Open.** A fix was undone.

**Found by** reading [entry 410](../410-barring-every-order.md).

**How it shows.** Brokers turn the order away in an overload. Whether it has run is known only at its admit-by time. So it is for any order from the page, which signs no bar.

**Cause.** Clients end that doubt with [a bar](overload-cancels-an-order-that-rests.md), but spare such an order.

**Tried, and undone.** We took the exception for a leftover from when the bar was a cancel, and deleted it in Rust and Python. The refusal then came at once.
But an independent test repeated an open, half-filled order during 3 s of overload, and got `NeverRan` in place of its first answer. That is true of the repeat, but a program would take it to be about the order. A slow answer is better than that.

A whole fix would bar the try, and then ask whether its client id has been used, before it says anything. That was not built.

**Test.** `client` `known_issue_one_with_a_client_id_learns_its_refusal_late` is expected to fail.
