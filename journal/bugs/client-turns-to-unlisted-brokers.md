# A client shows its orders to brokers that it was not given

**Open.** Found by reading, while [another leak](gateway-sees-private-orders.md) was fixed.

**How it shows.** The command line and the Rust library turn to any member of the network, if their own brokers are too few or fail (`Config::roam`). That firm then sees the account and its orders. A broker with no seat picks its peers at random too. A client that has its brokers by URL keeps to them.

**Tried.** [A patch](../trials/keep-to-listed-brokers.patch) turns `roam` off by default. The leak's test then passes, as do Python's and JavaScript's suites. It costs more than one broker's failover. In `retired_keys_deceive_no_newcomer_and_nobody_who_has_seen_a_later_epoch`, a new client that lists all four seats of a group got "members unconfirmed". By reading, it knew only the retired members' addresses, and used to learn the present ones by roaming. So a client should first be able to ask any peer for handovers, which show no account, and keep only its own calls to the list. That was not built.

**Test.** Python's `known_issue_a_client_keeps_to_the_broker_that_it_was_given`.
