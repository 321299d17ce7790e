# Python called honest brokers forgers while a group was down

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** It logged `Forged` as a warning against each broker that it asked for that group's markets.

**Cause.** `/v1/markets` answers with the groups that it could not reach under `unreachable`. The client took the missing reading for a forgery.

**Fix.** Such an answer with no evidence counts as the broker's word that the group is out of reach.

**Test.** `test_a_broker_that_cannot_reach_a_group_is_not_called_a_forger`.
