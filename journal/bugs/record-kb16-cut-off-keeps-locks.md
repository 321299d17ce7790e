# A group that is cut off keeps its locks (KB16)

**Open.**

## Found

By design (journal 145). An independent test showed it with the script `record-kb16-cut-off-keeps-locks`.

## How it showed

In a network of two assets, 16 s after its order a buyer still had its funds in escrow. A fill with no certificate should be released within 10 s.

## Cause

A fill that has a certificate must also be completed on every leg, and a group that is cut off cannot tell the two apart.

Take a maker group that has granted and said Ready, and then hears nothing. In one run its message arrived, and the home settled and gave the trader a certificate. In the other it was lost, and the home aborted.
The maker group's state is the same in both, byte for byte. If it releases, the first run loses an asset; if it pays, the second does.

More messages do not help, since some message is the last before a certificate exists. Nor do clocks: a certificate that lapsed unless it was delivered in time would not be final. Two sides of a cut cannot both decide, so at most one may.

## Fix

None is possible. A side that holds a quorum of the groups ends its fills within 10 s, and the rest show theirs as in doubt until they reach a partner or a quorum. A network of two or three assets needs witness groups.
A gtc that claims only because it is beyond the border (M9) is in such a fill too. Its group cannot know that it crosses nothing, since the other may have just taken an offer that it does cross.
It could first only ask, as a post-only order does, and claim afterwards. That [was tried](../762-waits-that-were-tried.md): a gtc that meets an unheard offer then loses it to any claim in between (`border::a_gtc_that_meets_an_unheard_offer_has_it_before_a_later_order`).

## Cost

None.

## Test

`a_group_that_is_cut_off_cannot_tell_a_settled_fill_from_an_aborted_one` in `crates/commit/tests/engine/impossible.rs` runs the argument. Expected to fail: `known_issue_a_group_that_is_cut_off_keeps_the_locks_of_a_fill_with_no_certificate`, and in `market`, `known_issue_a_gtc_that_crosses_nothing_is_in_doubt_while_its_group_is_cut_off`.

## Tried, and left

**Letting a group that has not said Ready release alone.** That is plain two-phase commit, and it would free the home in the script. But the panel commits on pledges, so that the side with a quorum can finish without the other's Ready.
Without that the maker's group would wait whenever the home is cut off, even with every other group in reach. It would move the wait from the smaller side to the larger.

**In format 7** ([1000](../1000-one-matching.md)) a gtc that crosses nothing opens no fill, so it is freed. The rest stands. Test in `market`: `crosses::a_gtc_that_crosses_nothing_is_freed_though_its_group_is_cut_off`.
