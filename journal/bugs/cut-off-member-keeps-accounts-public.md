# A member that is cut off treats accounts as public

**Fixed.**

**Found by** an independent check of clients' records against the promises.

**How it showed.** Three members turned `public_accounts` off while the fourth was cut off. It gave a stranger old history, and at the healing a balance from after the change.

**Cause.** The gate let the read in by the member's own ledger, and did not look again when the disclosure changed.

**Fix.** When the disclosure narrows, the member judges answers and streams again, as after [a jump](returning-member-serves-a-revoked-key.md). So nothing from after the change is shown.

During the cut it still served the history from when accounts were public. Such a fetch now waits for a fresh commit, [as an auditor's does](../722-history-that-was-once-public.md). If that is late, the asker still gets public records, and what its signed request or an owner's pass for one question opens.

**Cost.** Where custodians have made accounts public, a fetch waits for one commit, and a stranger's gets "busy" while the group is stopped.

**Test.** `a_member_that_returns_answers_no_stranger_once_accounts_have_become_private`. `a_member_that_is_cut_off_serves_no_history_that_was_public`.
