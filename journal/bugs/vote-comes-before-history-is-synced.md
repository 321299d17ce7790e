# A power cut could leave recent history on one member

**Fixed.** A tester suspected it from reading the code, and a test of `replica` then showed it. No release had it, and it was not seen on real peers.

**How it showed.** Three members signed a checkpoint, and the power failed when only one had saved it. The other two jumped to it as they came back, and lacked the commits that they had not synced. They would fetch those, but only from that one member, which might be dishonest or lose its disk first.

**Cause.** History was synced when a checkpoint was saved, and the replay of the log wrote the rest again. Since [a member can jump during its replay](../1760-coming-back-under-load.md), a checkpoint ends that as soon as it has its signatures.

**Fix.** A member syncs its history before it signs. To keep it from jumping to a checkpoint that bears its own signature would not do, since an offer shows only two of them.

**Cost.** One more sync of history and of the chronicle for each checkpoint, off the path of commits. The vote waits for it.

**Test.** `members_that_jump_to_a_checkpoint_that_they_signed_before_a_power_cut_keep_its_history`, in `replica`.
