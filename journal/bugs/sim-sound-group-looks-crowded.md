# A client gives up on a sound group when some brokers cannot reach it

**Open.** The answer is true, since the order was never signed, and nothing is lost.

**Found by** the simulator, at seeds 7100710 and 7115533, in [20,000 fresh ones](../463-the-last-seeds.md).

**How it showed.** An order for a group that was working waited 1.9 s for room, and ended as not sent. The client knew brokers in that very group that reported no crowd.

**Cause.** A broker that cannot reach a group says that it is crowded, just as it would of an overload. Once enough brokers say so, the client is sure of it (`is_surely_crowded`), and no longer turns first to those that do not (`next_to_ask`).

- In 7100710 brokers 10 and 11 were behind slow links, and broker 7 was cut off from its own group. That is two mates and an outsider, which is enough. The client asked 10 and 7, though it held 1, 2 and 3 to be sound. It gave the reason as `overloaded`.
- In 7115533 nothing that group 0 sent reached group 1, so all four of its brokers said so. An outsider must agree only if the client has a sound one, and it held none of group 1's to be sound. Why it did not was not traced.

**Why it is not fixed.** The cause was found as the release closed. [A trial](../trials/ask-an-uncrowded-broker.patch) of two lines asks an uncrowded broker second, and passes both seeds. The same choice of broker sheds load in a real surge, so a change needs the surge tests and a new run of seeds.

**Test.** `sim` `a_group_takes_orders_while_it_cannot_hear_its_partner` is expected to fail. Seed 7100710 no longer shows it, since format 6's other changes moved its timing. It stays as a plain test.
