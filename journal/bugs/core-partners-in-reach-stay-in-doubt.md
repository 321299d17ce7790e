# Two groups that reached each other kept a fill in doubt

## Found

By an independent test of the core, with the script `core-partners-in-reach-stay-in-doubt`.

## How it showed

A maker's group appealed, and proposed to commit. The partition then moved, so that it and the home reached each other and no quorum. They made new fills, but the old one kept 60,000 EUR locked for as long as the split lasted.

## Cause

A group that has proposed to commit may never concede, since the panel may have chosen that. Its partner had given up, and a stance could only move toward an abort. So only the panel could end the fill.

## Fix

Under `SecondReady` a stance can move the other way too (F9). The bound group answers a GiveUp with a second Ready. If its partner has never proposed to abort, no such proposal exists and none ever will.
The partner then says Ready, which gives the usual certificate. It must wait for that second Ready, or it could cross with a Concede.

## Cost

One more message in such a fill.

## Test

`a_group_that_gave_up_joins_a_partner_that_has_proposed_to_commit` in `crates/commit/tests/engine/faults.rs`. The model checks cover the rule, and `plant-bugs.sh` breaks its condition.
Expected to fail: `known_issue_two_groups_that_have_both_proposed_cannot_end_their_fill_alone` in `impossible.rs`.

## Tried, and left

- **Both have proposed, or may have.** Either value could then still win a later ballot. Each would have to bind itself to the other's answer, and would be stuck with a whole panel in reach if that answer were lost.
- **Counting all participants as one more quorum.** That is safe if each proposer always has its own promise. But certificates would need a third form, which released clients refuse. Not built.
- **Three or more groups.** The old Ready of one that has since conceded, and proposed to abort, would complete a false certificate.
