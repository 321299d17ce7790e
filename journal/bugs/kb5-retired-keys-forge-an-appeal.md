# Retired keys could forge a sound group's part in an appeal (KB5)

**Partly fixed.**

## Found

By reading the code, as a known limit. A review of the design split KB5 into a forgery, which can be fixed, and a split, which cannot.

## How it showed

In a test of whole engines, an over-faulted home with a sound group's three founding keys made another sound group pay for a grant that was never made. An over-faulted panel group with those keys made a group abort a fill that had settled.

## Cause

An enclosed pledge or proposal was checked against the lineage that it carried, and not against the pins, since a fill may stay in doubt across handovers.

## Fix

Under `PinnedWitnesses` a witness is genuine, forged or *unknown* (P7). Unknown is not false: a promise whose proposal is ignored, or a commit whose pledge is missing, would abort a fill that sound groups have settled.

- A group that is told to commit waits for an unknown pledge to come at first hand.
- A promise that shows an unknown proposal counts only if the proposer would propose the same either way. That is safe: if a value was chosen, some sound group in the quorum shows it at or above that ballot, and that promise counts only for that value.
- The proposal is believed once a participant shows it, or more groups than may be over-faulted. Without this, two sound groups that both replaced members could each wait for the other for ever.
- In a fill of two groups, so many also prove the author's pledge, since one of them had it at first hand. A true proposal that states no pledge counts as a refusal.

## Cost

A sweep that is in doubt across two handovers may wait until its participants hear from each other, though each reaches the panel. The model check `known_issue_a_sweep_with_retired_signers_needs_more_than_the_panel` shows it, and is expected to fail.

A plain trade waits only if too few groups show the proposal to prove it, and the rest are no quorum. Either those few have forged it, or others hide that it was chosen, and nothing tells which.
The model check `known_issue_a_trade_with_retired_signers_needs_more_than_a_bare_quorum` shows it, and is expected to fail.
An over-faulted partner can make that last, if it shows each group another proposal and then replaces two members. Groups that have missed both handovers count among those that prove a proposal, though retired keys can deceive them (KB2).

An over-faulted participant can keep a sweep in doubt for good, with a witness that cannot be checked and a pledge that never comes. That holds the legs between sound groups too.
Nothing is lost, and it could already stall wide fills by filling the panel's storage. The forgery that this replaces lost assets.

## Test

In `crates/commit/tests/engine/handovers.rs`, `retired_keys_cannot_pledge_for_their_group` and `retired_keys_cannot_propose_for_their_group` each run rules 3 and 4. Two more there hold honest fills whole across retirements, and one ends a trade whose partner proposes with no pledge.
Six model checks run with retired signers, and `plant-bugs.sh` breaks P7 in four ways.

Expected to fail: `known_issue_an_over_faulted_home_keeps_its_sweep_in_doubt_with_a_pledge_that_cannot_be_checked`, and `known_issue_one_over_faulted_group_of_three_splits_the_others_fill` in `impossible.rs`.

## Tried, and left

**The split has no fix.** To end fills with c of n groups out of reach, a group must decide on the word of n − c. Two participants that are cut from each other can then hear from sets that share only n − 2c groups.
If all those lie, each participant's view is that of a sound run in which the other is among the c that are away. One that is Ready must there commit, and one that gave up must abort. So n − 2c liars split a fill: one of three, or six of 60.
A larger quorum only trades groups that may be away for groups that may lie.
But one liar need not be enough: founding now [refuses one or three groups](../1552-founding-three-groups.md).

**Holding only the one leg.** The first outcome could take an unknown pledge on the sender's word, and hold just the pair with its author. That needs a second set of pledges in each fill, and lets the ledger certify terms that it does not settle.
In a small network an over-faulted proposer could still stall the case through one panel group, since a true report there looks like a forged one. Not built.

**Settling a sweep's other legs without the lacking pledge.** They need only their own two pledges. But a silent over-faulted group looks like a sound one that is cut off, so sound sweeps would settle so too.
The group would then have no `Certified` record before those legs. Makers' certificates, the tallies of S4 and the audit all rest on that record. It would turn a wait into wrong answers, and was not built.

**Asking the pledge's author.** A sound group that never saw the Open could say so. That ends the case in the test, but the attacker need only withhold its own pledge and replace two members. Not built.

## In format 5

With [marks](../300-appeals-by-marks.md), a witness by retired keys proves nothing, and no sound sweep waits on one. Two of the expected failures above now pass, as `a_sweep_with_retired_signers_needs_only_the_panel`
and `an_over_faulted_home_cannot_keep_its_sweep_in_doubt_with_a_pledge_that_cannot_be_checked`.

**A plain trade could still wait.** A second key's retirement waited only for fills of three or more groups. So a sound group's mark might have reached few groups when its signers retired, and if the quorum needed one of those, the partner waited.
Since format 6 it waits for every fill from before the first. The cost is that one trade in doubt holds up a second seat's new key. The test is `market`'s `a_second_key_waits_for_plain_trades_too`.
The model shows both that this is enough and that it is needed: `a_trade_whose_signers_retire_after_its_end_needs_only_a_bare_quorum`, and `a_trade_would_need_more_than_a_bare_quorum_if_its_signers_retired_before_its_end`.

The same can be done on purpose. An over-faulted participant shows its mark to one group, and replaces two members. If the quorum needs that group, its word looks like a forgery by retired keys, and the appeal waits.
In a sweep that holds the legs between sound groups too: `known_issue_an_over_faulted_group_that_retires_its_signers_keeps_a_sweep_in_doubt`.
No rule can end it. If the mark is ignored, a true one that had decided is overruled. If it is believed, retired keys and one over-faulted panel group can overrule a fill that has settled, which is the bug above.
