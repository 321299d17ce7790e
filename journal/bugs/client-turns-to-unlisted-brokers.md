# A client shows its orders to brokers that it was not given

**Open.** Found by reading, while [another leak](gateway-sees-private-orders.md) was fixed.

**How it shows.** The command line and the Rust library turn to any member of the network, if their own brokers are too few or fail (`Config::roam`). That firm then sees the account and its orders. A broker with no seat picks its peers at random too. A client that has its brokers by URL keeps to them.

No fix was tried. Keeping to the list would cost a client with one broker its failover.

**Test.** Python's `known_issue_a_client_keeps_to_the_broker_that_it_was_given`.
