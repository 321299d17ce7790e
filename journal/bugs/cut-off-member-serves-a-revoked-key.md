# A member that was cut off served history to a revoked key

**Found by** an independent check of clients' records against the promises.

**How it showed.** 15 s after its revocation was answered, a viewing key read the owner's balances, payee and memo, even through a sound broker. A pass that its owner had ended did the same.

**Cause.** One member decides a fetch, by its own ledger. It asked only whether it was caught up, which stays true while it is cut off.

**Fix.** A fetch that rests on a grant, a lasting pass, or an auditor's or custodian's key waits until the member's own new read is certified, and is then judged again. So does an auditor's read, which would else be answered after the cut had healed, whoever had been removed meanwhile. See [the options](../580-a-current-ledger-for-the-gate.md).

**Cost.** Such a fetch takes one more commit, and is not served while its group is stopped.

**Test.** `a_member_that_is_cut_off_serves_no_history_to_a_revoked_key_or_an_ended_pass`, `an_auditors_read_is_not_let_in_by_a_ledger_that_may_be_outdated` and `each_member_serves_an_auditor_only_while_it_could_hear_of_its_removal` in `crates/peer/tests/peers/privacy.rs`.
