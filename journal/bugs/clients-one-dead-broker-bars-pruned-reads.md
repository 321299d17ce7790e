# clients-one-dead-broker-bars-pruned-reads: one dead broker barred Python's reads of pruned history

**Who found it.** An independent test of the clients.

**How it showed.** With a retention, and one of three brokers down, lists of trades and orders and the start of a watch raised `Unavailable`. With eight brokers each took the
whole `timeout`, and `fetch_last_trade` never succeeded.

**Cause.** History ended early only if every broker denied it twice, and at the deadline only if three did.

**Fix.** A broker that refuses two connections in a row has had its say, and is not among the three that must deny. Most of all that are listed still must. Once they have, and
every broker has been tried, a silent one gets three times `patience`, or a third of `timeout`, [unless it may be a slow honest one among liars](clients-python-two-liars-outvote-slow-honest-broker.md).

**Cost.** Nothing signs a denial. So two liars on a list of three can cut a list of the latest rows short while the third broker is down.
With one of two brokers down the call still raises `Unavailable`, since one broker's word is not final.

**Test.** `test_one_broker_that_is_away_does_not_hold_up_the_end_of_history` and `test_brokers_that_are_down_deny_nothing`.
