# A market's keeper sees who owns each bid

**Open.**

**Found by** reading. It came with [the one book](../940-one-book-with-one-keeper.md), as a known cost.

**How it shows.** The members and auditors of a market's base asset see the account behind every bid, even one that never trades, though they are not its custodians. An auditor's export holds whole commits, and so passes that on.

**Cause.** The sender's entry names the bid's owner, and so does the fill that it opens ahead for a bid that may take (D6). The keeper compares owners to end a self-trade (D8) and to run a stop (D13), and records each entry for the audit (D23).

**Tried.** A keyed tag in place of the owner, in two forms. With a key that the keeper lacks, orders no longer end at their owner's offers. With a shared key, the keeper's members can work out the tag of every account that they know. [1592](../1592-tags-for-owners.md) has the runs, why no tag that the groups make can do both, and what is left to try.

**Test.** `known_issue_a_keeper_sees_the_owner_of_a_bid_that_never_trades`.
