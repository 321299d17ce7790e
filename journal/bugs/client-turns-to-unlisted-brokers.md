# A client showed its orders to brokers that it was not given

**Fixed.** Found by reading, while [another leak](gateway-sees-private-orders.md) was fixed.

**How it showed.** The command line and the Rust library turned to any member of the network, if their own brokers were too few or failed. That firm then saw the account and its orders. A broker with no seat picked its peers at random too, and the FIX gateway had no list.

**Cause.** `Config::roam` was on by default, so a list only gave an order.

**Fix.** A list is now the only brokers: `--broker`, `--via`, `Config::brokers`, and `brokers` in the gateway's file. With no list a client uses any, as before. Listed seats are judged as URLs are. Each is heard out before a denial is believed, and a search asks each.

**The first try** only turned `roam` off. A new client that listed all four seats of a group then got "members unconfirmed", since it knew only the retired members' addresses and used to learn the present ones by roaming. Now, while none of its brokers is there or the members cannot be confirmed, it dials another peer every 0.5 s, as it would a seed. It reads the handovers in that peer's greeting, and sends nothing. That try would also have counted a search through one broker as a search through all.

**Cost.** A client that lists one broker has no failover, and must take that broker's word for a denial or an overload. List several.

**Tests.** Python's `test_a_client_keeps_to_the_broker_that_it_was_given` and `test_a_seatless_broker_keeps_to_its_peers`, and `retired_keys_deceive_no_newcomer_and_nobody_who_has_seen_a_later_epoch`.
