# Three sound members stayed down after a handover

**Found by** an independent test of the core (`core-handover-leaves-one-holder-stuck`). No release had it.

**How it showed.** Seat 3 was away while seat 1 was replaced. Seat 2 died before the newcomer or seat 3 had fetched the state. Seat 0 had everything, but the other two took nothing from it until seat 2 came back.

**Cause.** A member kept only the first vote that came on its checkpoint. If that was the outgoing member's, the checkpoint had [one present backer](order-rival-checkpoint-captures-a-member.md), and nobody else held it to be the second.

**Fix.** A member logs the later votes too, and offers the signatures of members who still hold their seats (`replica/src/checkpoint/saved.rs`). What makes a checkpoint trusted is unchanged.

**Cost.** Two more signature checks and two small log entries for each checkpoint.

**Test.** `the_only_holder_of_a_checkpoint_offers_it_with_a_present_members_later_vote` in `crates/replica/src/tests/handovers.rs`.

**Still open.** If seat 2 never voted on that checkpoint, only seat 0 and the retired key have signed it. A liar with a retired key could show the same, so the others must not take it.
`known_issue_a_checkpoint_that_only_its_holder_and_a_retired_key_signed_is_not_taken` is expected to fail. There are two ways never to get there, and each is worse:

- Saving a checkpoint only with three votes. While one member is away, a liar could then make the log grow without bound.
- Signing a handover only with such a checkpoint. A chosen replacement cannot be taken back, so a member that is gone for good could then never be replaced.

A third way was thought through, and not built. A member would answer the roll call only with a checkpoint that two members who stay have signed. That comes before the choice, so nothing need be taken back.
But a member that is merely busy leaves a checkpoint out, so the roll call would also have to ask for a new one.

That needs no new message, since members already choose when to answer and when to ask. It still has three costs:

- A checkpoint starts only if two members ask, and one alone may lack the votes. So all would have to ask, and every handover would wait for a whole checkpoint.
- A group whose disks have no room for one could replace nobody.
- In the expected failure it would prevent the handover, and not complete it. A member that withholds votes and one that is away are two faults at once.
