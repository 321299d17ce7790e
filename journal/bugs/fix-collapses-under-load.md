# Past its capacity the FIX gateway slowed down, and blamed the network

**Found by** an independent test of load, as a lead. An independent test of the gateway's turns found the lag of cancels.

**How it showed.** With 8,000 IOCs a second offered on shared cores, orders run fell from 3,400 a second to 130. The rest were rejected with "BTC is out of reach".
And a session that cancelled its quote and placed a new one 20 times a second stayed 1.1 s behind, so each quote that it placed was that old.

**Cause.** Each batch of 1,024 events weighed every waiting step, of up to 50,000. Answers queued behind eight such batches of requests.

An order waits for the cancel before it, and a cancel for its order. That allows about seven quotes a second. The rest ended unsent, but only once their cancels were a second old.

**Fix.** The weighing stops once no later step could be signed, and a batch grows with the backlog. The same load now holds at about 1,900 a second, and is cleared 10 s after it ends.
A rejection blames the session's backlog if its group got orders in the last 2 s.

Once a cancel has ended an unsent order, the session skips each order whose cancel has come, until a second passes with none. Its answers then took 35 to 46 ms at the median.

**Cost.** While it is behind, an order that is cancelled before its turn is never sent, where it might have rested for a moment.

**Tried, and left.** Skipping such orders at all times would change what a short burst does: a limit order and its cancel could no longer trade. Sharing their requests would lay orders that can take open during the cancel's delay.

**Test.** `fix` `a_long_backlog_is_weighed_only_as_far_as_a_request_can_take`, `an_order_that_is_too_late_blames_its_group_only_if_that_has_stopped_taking_orders` and `a_session_that_is_a_second_behind_its_cancels_places_its_newest_order_next`.
