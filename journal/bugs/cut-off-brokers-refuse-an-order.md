# Two brokers that were cut off together had an order refused

**Found by** reading the client, after a simulated cut.

**Cause.** Two brokers of one group include an honest one, so the client believed them when both had no room. If their own group was cut off, both were honest, and a broker of another group could still have served the order.

**Fix.** A crowd is sure only if a broker of another group agrees, or the client has none. Until then the one that is not crowded is asked first.

**Test.** `two_brokers_that_are_cut_off_together_cannot_have_an_order_refused` in `crates/client/tests/crowds.rs`.
