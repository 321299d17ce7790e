# In a crowded group an order with a client id did not wait for its proceeds

**Found by** a random driver of the ledger, in two independent tests. A third showed it on real peers (`core-crowded-group-refuses-fresh-proceeds`).

**How it showed.** With no fault, orders were refused as `in_doubt`, in 39 of about 500 calm runs. All were in groups whose free room for client ids was used up.

**Cause.** The id's bond was posted on admission, before the order could wait for a fill's proceeds (S1).

**Fix.** `Rule::AwaitedBonds`. If an undecided fill could pay the bond, the order takes its id and owes the bond. It posts that when it runs, and waits for it as for its own funds.

**Cost.** One more lookup for an order in a request with extras.

**Test.** `market` `room::an_order_waits_for_the_proceeds_that_pay_its_client_ids_bond`.
