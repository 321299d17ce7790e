# One broker could make an owner's proof public

**Found by** an independent test of the clients (`clients-one-broker-takes-owners-proofs`).

**How it showed.** On a private network, a broker dropped the pass from an owner's search. `prove cancel` then said that the order was another's, and `prove limit` and Python's `prove` gave a public proof.

**Cause.** A missing receipt was taken to mean that the reader may not see the order, and that ended the inquiry.

**Fix.** Rust asks each member of the order's group before it believes that. Python asks each of its brokers, and gives the first proof that is not public.

**Cost.** A stranger's proof takes up to five times the fetches in Rust, unless it asks with `--public`. In Python it takes a call to every broker, and `timeout` if one is silent.

**Test.** `client` `liars::one_broker_cannot_make_an_order_pass_for_anothers`, and Python's `test_a_broker_that_drops_the_pass_does_not_make_an_owners_proof_public`.
