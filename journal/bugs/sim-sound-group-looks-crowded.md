# A client gave up on a sound group when some brokers could not reach it

**Found by** the simulator, at seeds 7100710 and 7115533, in [20,000 fresh ones](../463-the-last-seeds.md).

**How it showed.** An order for a group that was working waited 1.9 s for room, and ended as not sent. The client knew brokers in that very group that reported no crowd.

**Cause.** A broker that cannot reach a group says that it is crowded, just as it would of an overload. Once enough brokers say so, the client is sure of it (`is_surely_crowded`), and no longer turns first to those that do not (`next_to_ask`).

- In 7100710 brokers 10 and 11 were behind slow links, and broker 7 was cut off from its own group. That is two mates and an outsider, which is enough. The client asked 10 and 7, though it held 1, 2 and 3 to be sound. It gave the reason as `overloaded`.
- In 7115533 nothing that group 0 sent reached group 1, so all four of its brokers said so. An outsider must agree only if the client has a sound one, and it held none of group 1's to be sound. Why it did not was not traced, since the fix does not depend on it.

**Fix.** In a real overload a crowded broker still brings answers. The client now keeps to its broker only while that has brought one within 1 s. Otherwise it asks any broker that is not crowded, even one on trial. Its second question goes to such a broker in any case.

**Tried, and left.** Changing only the second question passed both seeds. But the first broker holds a wish for 1.8 s, which leaves the second 100 ms.

Counting only the answers that a broker brought while it was crowded sent the start of each surge to other brokers, and filled their windows too. Cancels' p99 then passed 1 s in three of five simulated surges.

**Cost.** None was seen.

**Test.** `client` `nor_can_any_number_that_give_no_room_while_another_has_some` and `an_order_leaves_a_line_that_stands_still_in_time_to_ask_another`, and the two seeds. Two more fresh seeds, 68004762 and 68000827 (with copies), failed so before the fix and pass with it.

**The same for a signed order.** In seed 68018679 two groups were cut apart, first in one direction. A client was told that an order had met an overload, though its group had admitted it, and later answered it.
Its cut-off brokers gave up on its copies after 0.75 s of silence, but call that an overload until 1.5 s. They now hold a signed order until the silence is certain, for at most 3 s in all.
Our first guess, that they had said `group_unreachable`, was wrong: its test passed without its fix. The test is `peer`'s `nor_is_one_that_has_only_just_fallen_silent`.
