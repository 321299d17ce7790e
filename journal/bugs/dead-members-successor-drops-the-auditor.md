# Replacing a dead member dropped the auditor

**Fixed.** A tester found it with `ops7-replacing-a-dead-member-drops-the-auditor`.

**How it showed.** Just three members had named an auditor. One of them died, and was replaced by the manual. `member config` named nobody and gave no warning, so after the handover every export was refused.

**Cause.** `in_force` in `operator/src/auditors.rs` wanted three words from the members that answer, while the ledger still counts the dead member's.

**Why two words will not do.** Two members may have named a key that the group never allowed, and the newcomer would then open all accounts to it.

**Fix.** A member's status says what its ledger has in force, and `member config` takes what two of three working members say. Members of format 7 do not say it. With those it goes by their words as before, but warns if the answer depends on the member that is down.

**Cost.** One more field in a status.

**Test.** Python's `test_a_dead_members_successor_names_its_auditor`, which was an expected failure.
