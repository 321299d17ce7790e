# An over-faulted sender can end any ask

**Fixed.** It sends a bid in the ask's owner's name, and the book ends that ask as a self-trade (D8). [Entry 980](../980-what-the-one-book-still-lacks.md#open-bugs) says what a fix would take.

**Test.** `it_can_end_an_ask_by_a_bid_in_its_owners_name` in `market` is expected to fail.

## In format 8

No bid ends an ask, since [a self-trade now ends the newer order](../1511-a-self-trade-ends-the-newer-order.md). The test passes, as `it_cannot_end_an_ask_by_a_bid_in_its_owners_name`.
