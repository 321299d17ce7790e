# A member that missed two handovers never caught up from two sound ones

**Found by** an independent test of the core (`core-one-offers-one-gives-blocks-group-stuck`). No release had it.

**How it showed.** Two members were up to date, the second newcomer was dead, and the third member came back with its own disk. The group stayed down until both of the first two had restarted.

**Cause.** Such a member [needs two offers of a checkpoint, or two answers with blocks](order-rival-checkpoint-captures-a-member.md). A retired key had signed the checkpoint. The member that had restarted served no older log and offered it, and the other gave blocks.

**Fix.** A member that gives blocks which retired keys could have made up also offers its checkpoint. What the asker trusts is unchanged. [Later votes](core-handover-leaves-one-holder-stuck.md) make the case rarer too.

**Cost.** One more message with each such answer.

**Test.** `a_member_that_gives_blocks_backs_the_checkpoint_that_another_offers` in `crates/replica/src/tests/handovers.rs`.

**Not chosen.** Counting an offer that is not trusted as an answer with blocks. One liar could then feed its own blocks to a member that a second offer was about to reach.
