# An over-faulted sender can end any ask

**Open.** It sends a bid in the ask's owner's name, and the book ends that ask as a self-trade (D8). [Entry 980](../980-what-the-one-book-still-lacks.md#open-bugs) says what a fix would take.

**Test.** `known_issue_it_can_end_an_ask_by_a_bid_in_its_owners_name` in `market` is expected to fail.
