# Bids use up the reserve of a group that is short of space

**Fixed.**

**Found by** a tester, with `ops7-bids-eat-a-short-keepers-reserve`.

**How it showed.** Two members of BTC were short of space, and BTC refused new asks. Makers went on placing and cancelling bids, which EUR took. The two disks filled, the members stopped, and an ask could no longer be cancelled.

**Cause.** Only a member's own door looked at the disk. Since format 7 a bid is an entry in the base asset's book, which stores it. It comes in a stream, which may not be refused, and the sender heard nothing of the shortage.

**Fix.** Each member orders its verdict on whether the group must save space, and the ledger believes two. The keeper tells each sender when that changes, with `Reply::ShortOfSpace`. The sender then refuses a bid or an edit as `disk_full`, unless it may take an ask (D24).

The check is made when the action arrives, and not in `book_admits`. An edit of a resting bid does not pass through that on its way out. One that is placed afresh does, but has already ended its old offer.

**What it costs.** A new reply and a new word of a member's, both in format 8. While a keeper is short, its markets take no new resting bids, and a bid for an ask that the sender has yet to hear of is refused.

**What still writes to a short group.** Takes, and what they leave resting. That includes a bid that crosses and then gets nothing, such as a fok that is too large, and a sweep that fails. A short quote group is also still told each new best ask, at most once a commit for each market.

**Found again** with `ledger9-failing-bids-eat-a-short-keepers-reserve`: such foks, or bids that met their owner's ask, stopped two members. So once a member has used half its reserve, the keeper tells its senders that it has no asks, and they refuse every bid ([1820](../1820-what-a-flood-may-cost.md)). A sweep's home now checks the bids that it pays for in the same way. One whose home is a third group still gets through.

**Test.** `a_keeper_that_is_short_of_space_is_sent_no_bid_that_takes_nothing` and `the_last_half_of_a_reserve_is_spent_on_no_bid_and_no_strangers_cancel`.
