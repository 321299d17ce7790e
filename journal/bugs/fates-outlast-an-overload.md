# Actions had no fate a minute after an overload

**Found by** runs with liars on a full machine. 32 peers on two cores repeat it, at 10,000 actions a second with a delaying liar in each group: 13,388 actions had no answer 60 s after the load.

**Cause.** The client's table was printed every 10 s. Up to 40,000 requests stood behind its window of follow-ups, which narrows to 8 whenever the group is slow.
A ledger keeps a fate for 20 s, so by their turn they were forgotten. Each then needed a search of its owner's history, and those ended at about 500 actions a second.
That run had the old peers and the old follow-ups. The replayer counts `Forgotten` as no answer, and still does.

**Fix.** [Windows](../310-a-window-before-signing.md) keep most of a surge unsigned. The window of follow-ups is gone: refused and lost requests share one rule, and go as fast as the group answers.

**Test.** `crates/client/tests/crowds.rs`, and `the_fates_of_a_surge_are_asked_no_faster_than_the_group_answers`.

**Still open.** A fate that is asked over 20 s late is still slow. The fills that takers never saw were not traced one by one.
By reading, they are those of resting orders that later proved to be takers, which a broker passes on only for some seconds and by the route that the order took. The account's history has them.
