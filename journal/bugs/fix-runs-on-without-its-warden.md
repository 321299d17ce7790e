# A FIX gateway traded on with nothing to cancel after it

**Found by** the outside check of format 5.

**How it showed.** The gateway's second process was killed, or could not read a config that came from a pipe. The gateway went on, and after its crash its offers traded despite `cancel_on_disconnect`.

**Cause.** Nothing watched that process.

**Fix.** There is no second process. Each request of orders sets the [session's switch](../530-a-switch-for-one-session.md), and the ledger refuses the orders unless that is set. That entry has the cost.

**Test.** `each_request_of_orders_that_must_not_outlast_their_client_begins_with_the_switch`, and `an_order_whose_setting_is_refused_is_refused_for_the_same_reason` in the ledger.
