# Brokers and clients sealed to locks that an upgrade had ended

**Fixed in format 7,** whose [rows hold the locks](../901-a-panel-that-outlasts-formats.md). A client of format 6 read new ones by itself, but a broker of format 6 would have sealed to the old ones for good. `a_broker_of_the_last_format_has_the_locks_that_an_upgraded_group_opens` failed before that. What follows is of the upgrade from format 5 to 6.

**Found by** the tests of stored networks, once formats 5 and 6 shared a wire.

**How it showed.** After the upgrade, a sealed order "was not admitted in time".

**Cause.** Rows do not hold the locks, so the new format deals others in the same epoch. Signed locks named only their epoch, and whoever held some kept them. Under format 5 a liar could likewise have given a broker format 4's, which would have lost every order that it sealed.

**Fix.** Members sign their rules with the locks. A broker takes the last format's only until it gets this one's, and keeps asking. A client takes only this format's from a broker, and reads the locks again when a seal has gone unanswered for a second.

Dealing the same locks again was weighed. Each comes from the key of whichever holder spoke first, which the rows do not say, and that member may be down.

**What stayed then.** Brokers and clients of format 5 keep their locks until they restart, and those brokers hand them to those clients. What they seal for an upgraded group never runs, and its trader is told so.
No fix for that was built. Those programs drop their locks only at a handover, and could not check the new ones' signatures. To keep the old locks, the new format would have to read them from a log or checkpoint of format 5, whose export leaves them out.

**Cost.** At most one read a second for each group, while a client's seals are slow.

**Tests.** The stored networks, `groups_that_upgrade_early_end_their_fills_and_serve_their_traders`, and Python's `test_a_client_trades_before_and_after_an_upgrade`.
