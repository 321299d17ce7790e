# Replacing a dead member drops the auditor

**Open.** A tester found it with `ops7-replacing-a-dead-member-drops-the-auditor`.

**How it showed.** Just three members had named an auditor. One of them died, and was replaced by the manual. `member config` named nobody and gave no warning, so after the handover every export was refused.

**Cause.** `in_force` in `operator/src/auditors.rs` wants three words from the members that answer, while the ledger still counts the dead member's.

**Why two words will not do.** Two members may have named a key that the group never allowed, and the newcomer would then open all accounts to it. A member's status should instead say what its ledger has in force. That was not tried.

**Test.** Python's `known_issue_a_dead_members_successor_names_its_auditor`.
