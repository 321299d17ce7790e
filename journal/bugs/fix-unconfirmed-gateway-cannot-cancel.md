# A FIX gateway with no lease sent no cancel

**Found by** an independent test of the gateway, before the lease was released.

**How it showed.** Two of three groups were down for longer than a lease. An OrderCancelRequest in the third, or a disconnect under `cancel_on_disconnect`, left its offer open. A taker could have it the moment that the others were back.
The command line, Python and HTTP still cancelled, and so did a gateway that was stopped or killed.

**Cause.** The gateway signs by itself, so that its journal has each request before it goes. It asked for the group's certified time first, and without a lease that never comes (T3).

**Fix.** On `Unconfirmed` it takes a stamp with no read, and signs only cancels with it. They pass earlier orders that wait. The reports follow once the members are confirmed.

**Tests.** `a_group_whose_members_are_unconfirmed_still_gives_a_stamp_for_cancels` and `while_members_are_unconfirmed_a_cancel_goes_and_an_earlier_order_waits`.
