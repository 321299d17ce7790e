# A bid that was saved in a cut waits at the healing, and is passed

**Fixed.** Found by [the outside checker](../1030-checking-the-one-book-from-outside.md#what-it-found), seed 23, as "books keep real time".

**How it showed.** A bid at 1,000 was answered as saved (D18). An edit to sell at 997, sent 2 s later, traded at 998 at the healing. The keeper's moves were `Entered` and `Waits` for the bid, `Up`, `Released` for the edit, and only then `Released` for the bid.

**Cause.** An order that would pick nothing waits for earlier ends of its owner's offers in its way (`Book::held_up_by`). While the book is down no order picks, so a saved bid waits too, though it has its answer. Waiters then run in order of arrival, and the edit had reached the keeper first. The record does not say what the bid waited for; the test gets the same result this way.

**Why it is not fixed.** If such a bid rested at once, the cross would be cleared on `Up`, before the fence lets its owner's end run. The ask would close as a self-trade, and an edit of it would place nothing. The bid should rest, and that one cross should wait. This changes the audit's rules for waits too. Neither was tried.

**Test.** `known_issue_a_saved_bid_that_waits_for_its_owners_cancel_is_passed_at_the_healing` in `market`.

## Fixed

No plain order waits while its book is down, and one that was waiting runs as it goes down ([1200](../1200-one-rule-for-crosses.md)). The soak showed it again first: a take that was sent a second after the bid's answer traded while the bid waited for its owner's edit.

The cost is the one above. If the owner's end is still waiting at the healing, the bid ends that ask as a self-trade. In the record the bid was a second older than the edit, so an instant exchange would have done the same.

The test is now `healings::a_saved_bid_that_crosses_an_ask_which_its_owner_cancels_is_not_passed_at_the_healing`.
