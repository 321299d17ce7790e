# Two groups that reached each other kept a fill in doubt

## Found

By an independent test of the core, with the script `core-partners-in-reach-stay-in-doubt`.

## How it showed

A maker's group appealed, and proposed to commit. The partition then moved, so that it and the home reached each other and no quorum. They made new fills, but the old one kept 60,000 EUR locked for as long as the split lasted.

## Cause

A group that has proposed to commit may never concede, since the panel may have chosen that. Its partner had given up, and a stance could only move toward an abort. So only the panel could end the fill.

## Fix

Under `PartnersAgree` the two are each other's judges (F9). They are the only proposers, and each now counts its own last proposal among those that the panel shows it.
So a group changes its value only for a higher proposal of its partner's. It tells the partner each proposal. If the partner has proposed no other value in a higher ballot, and now stops, that value is all that can ever be decided.

The partner then aborts, or says Ready, which gives the usual certificate. One of the two always has the higher ballot. Neither binds itself to an answer, so a link that fails again leaves both free to use the panel.

## Cost

One more message for each proposal, while the partner is in reach. A fill that was appealed under format 3 kept no ballots, and still needs the panel.

## Test

`a_group_that_gave_up_joins_a_partner_that_has_proposed_to_commit` and `two_groups_that_have_both_proposed_end_their_fill_alone` in `crates/commit/tests/engine/faults.rs`.
The model checks require of every state that "two partners end with no panel", and `plant-bugs.sh` breaks both halves of the rule.

## Tried, and left

- **A second Ready**, which a group that had proposed to commit sent on hearing a GiveUp. It served only a partner that had never proposed to abort, and this rule replaces it.
- **Three or more groups.** A group may yield only if all others have, so a commit needs a new word from each, and a certificate of those. Readys cannot serve, since the old one of a group that has since
  proposed to abort would complete a false certificate. Any other form is refused by released clients. Not built.

## In format 5

All the participants are a quorum for [marks](../300-appeals-by-marks.md), however many they are, and their acceptances are a certificate. F9 is gone.
`three_groups_end_their_fill_alone_once_one_has_proposed_to_commit` passes.
