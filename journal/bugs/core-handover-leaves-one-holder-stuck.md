# Three sound members stayed down after a handover

**Found by** an independent test of the core (`core-handover-leaves-one-holder-stuck`). No release had it.

**How it showed.** Seat 3 was away while seat 1 was replaced. Seat 2 died before the newcomer or seat 3 had fetched the state. Seat 0 had everything, but the other two took nothing from it until seat 2 came back.

**Cause.** A member kept only the first vote that came on its checkpoint. If that was the outgoing member's, the checkpoint had [one present backer](order-rival-checkpoint-captures-a-member.md), and nobody else held it to be the second.

**Fix.** A member logs the later votes too, and offers the signatures of members who still hold their seats (`replica/src/checkpoint/saved.rs`). What makes a checkpoint trusted is unchanged.

**Cost.** Two more signature checks and two small log entries for each checkpoint.

**Test.** `the_only_holder_of_a_checkpoint_offers_it_with_a_present_members_later_vote` in `crates/replica/src/tests/handovers.rs`.

**With a withheld vote** only seat 0 and the retired key had signed, and seat 0 had given up the log before. A liar with a retired key could show the same, so the others rightly took nothing.
A checkpoint is now [saved only with three signatures](../745-three-votes-for-a-checkpoint.md). Without them the log stays, and the others catch up from that.
The test is `no_log_is_given_up_for_a_checkpoint_that_only_its_holder_and_an_outgoing_key_signed`.
