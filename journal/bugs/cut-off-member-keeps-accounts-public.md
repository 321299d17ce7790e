# A member that is cut off treats accounts as public

**Fixed in part.**

**Found by** an independent check of clients' records against the promises.

**How it showed.** Three members turned `public_accounts` off while the fourth was cut off. It gave a stranger old history, and at the healing a balance from after the change.

**Cause.** The gate let the read in by the member's own ledger, and did not look again when the disclosure changed.

**Fix.** When the disclosure narrows, the member judges answers and streams again, as after [a jump](returning-member-serves-a-revoked-key.md). So nothing from after the change is shown.

**Open.** During the cut it still serves the history from when accounts were public. No fix has been tried. Such a fetch would have to wait for a fresh commit, and fall back on the asker's own rights if none comes.

**Test.** `a_member_that_returns_answers_no_stranger_once_accounts_have_become_private`. `known_issue_a_member_that_is_cut_off_serves_history_that_was_public` is expected to fail.
