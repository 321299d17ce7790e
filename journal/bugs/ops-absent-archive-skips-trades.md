# ops-absent-archive-skips-trades: an honest member denied history that it could not read

**Partly fixed.**

**Who found it.** A second independent test of the operator's tools, with a stand-in for a network share.

**How it showed.** With the one keeper's archive away for 3 s, `trades --after` said that five of six trades were no longer kept, and gave a `next`
past them.

**Cause.** A failed read gave an empty list, and an empty list means "does not exist".

**Fix.** The store answers `HistoryBusy` when the catalog has the height, or a file that it cannot read may have it. The search then ends as one that
ran out of time does: with what it has, or "busy".

That was not enough: the script still failed, since a broker took three denials for final whatever the fourth member had said. The same test also made a transfer from before the upgrade pay twice in this way (`ops-absent-archive-pays-twice`).

Three denials also counted while the one keeper was down. Taking silence for "busy" would fail every list that reaches pruned history whenever any member is down.
So members now tell each other the first height that they keep, and a denial names those that may have the height. A silent or busy member counts as lacking it only if two
of the others, and so an honest one, have heard that from it.

**Cost.** Such history is [away](ops-one-dead-member-bars-latest-trades.md) meanwhile. What members have heard is in memory. So if two restart while another is down, all pruned history is away
until it is back or replaced.

**Test.** `history_is_not_denied_while_its_one_keeper_is_down`, `history_that_all_have_pruned_is_denied_though_one_is_down` and
`history_is_not_denied_while_its_one_keeper_cannot_give_it`. In the store, `a_file_that_cannot_be_read_at_all_is_a_gap_and_no_failure` and `older_files_move_to_the_archive_and_are_read_and_scrubbed_there`, which
both expected the empty list.

**Tried.** At first any "busy" outweighed three denials. That let a liar fail every call that reached pruned history, and [barred proofs](ops-one-repairing-member-bars-proofs.md).

**Still open, with no fix.** A liar that claims to keep everything and says "busy" has pruned history called away. Lists still give what is kept.

Take two groups in which three members have pruned a height. In one, the fourth is honest, keeps it, and cannot read its archive. In the other, it lies. Each has one faulty member, and every message is the same in both for as long as the outage lasts.
"Pruned" is a wrong answer in the first, so it cannot be given in the second.

- A time limit gives that wrong answer in any longer outage, and a transfer can then be paid twice.
- Asking keepers to prove what they hold does not help. A liar can keep the history, pass every check, and still withhold it.

Replacing the member ends it, and so does a second keeper, who would have given the history.
`known_issue_a_liar_that_claims_to_keep_pruned_history_keeps_it_from_being_denied` is expected to fail.
