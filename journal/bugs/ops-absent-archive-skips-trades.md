# ops-absent-archive-skips-trades: an honest member denied history that it could not read

**Who found it.** A second independent test of the operator's tools, with a stand-in for a network share.

**How it showed.** With the one keeper's archive away for 3 s, `trades --after` said that five of six trades were no longer kept, and gave a `next`
past them.

**Cause.** A failed read gave an empty list, and an empty list means "does not exist".

**Fix.** The store answers `HistoryBusy` when the catalog has the height, or a file that it cannot read may have it. The search then ends as one that
ran out of time does: with what it has, or "busy".

That was not enough: the script still failed, since a broker took three denials for final whatever the fourth member had said. One member's "busy" now
outweighs them. The same test also made a transfer from before the upgrade pay twice in this way (`ops-absent-archive-pays-twice`).

**Still open.** If the one keeper is silent, three denials still count (`history_is_not_denied_while_its_one_keeper_is_down` is expected to fail). Counting silence
as "busy" would fail every list that reaches pruned history for as long as any member is down. A fix needs members to remember how far back each other keeps.

**Cost.** A liar that always says "busy" can fail the calls that reach pruned history. Calls for archived history fail with 503 while the archive is away.

**Test.** `history_is_not_denied_while_its_one_keeper_cannot_give_it`. In the store, `a_file_that_cannot_be_read_at_all_is_a_gap_and_no_failure` and `older_files_move_to_the_archive_and_are_read_and_scrubbed_there`, which
both expected the empty list.
