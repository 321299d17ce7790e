# A FIX order that was sent again got a stale status

**Found by** reading the fix of [the stale status](fix-status-is-stale.md).

**How it showed.** In an outage, an order with PossResend could get New though it had filled. Only Text warned of that, and engines do not read it.

**Cause.** The wait for a certified status ran out into the last known one, since a reject would have said that the order never ran.

**Fix.** It gets neither. The gateway asks again each second, and answers once the status is certain. One ClOrdID waits once, however often it comes.

**Cost.** In an outage the answer takes as long as that does.

**Test.** `an_order_that_is_sent_again_gets_no_status_until_that_is_certain`.
