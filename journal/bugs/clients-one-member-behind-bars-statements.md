# One member that was behind barred statements

**Found by** an independent test of the clients (`clients-one-member-behind-bars-statements`).

**How it showed.** Once history had been pruned, a member that was catching up made `trades`, `statement` and Python's lists fail as "overloaded", for as long as it was behind.

**Cause.** One member's "busy" outweighs three denials, since it may be the one keeper. A member that was behind said "busy" for all that it lacked, and every long walk ends on a denial.

**Fix.** A member that has looked and lacks the history says `Behind`. The broker then knows that it is not the keeper, and still needs three denials from members that have caught up. One that could not look still says "busy".

**Cost.** One more message in wire 4.

**Left.** A liar that says "busy" can still fail the calls that reach pruned history, as it can by claiming to keep it. On a private network, a member that is behind cannot judge a granted key, and says "busy" to it without looking.

**Test.** `history_that_nobody_has_is_denied_though_one_member_is_still_catching_up`. It has the set-up that `history_is_not_denied_while_its_one_keeper_cannot_give_it` had, which deleted the only copy and so had no keeper.
That test now makes the keeper's reads fail, and asks for the exact answer.
