# A member that missed an upgrade said that it had lost data

**How it showed.** `the_next_format_takes_over_with_members_away_and_a_group_cut_off` timed out once in CI, and in most runs on a busy machine.
Three members had signed the export and left, and one of those had no program staged. The fourth was slow, and followed by V6. It then refused to sign until all three others had answered, so the group stood still.

**Cause.** A checkpoint says up to which round each member's blocks are ordered. A member that fetches one takes that for a block of its own, and doubts a disk that lacks it (K2).
An export puts the format's starting round there, which is no block. Only round 0 was known to be none.

**Fix.** The round before any first round stands for no block. A member that has really signed under the new format is still found out, by a later checkpoint or by its mates' responses.

**Test.** That test now kills a second member before the one that missed the switch returns, so the group needs it.
