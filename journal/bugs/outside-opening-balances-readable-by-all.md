# Every local user could read the opening balances

**Found by** a test from outside, of what `docs/privacy.md` promises.

**How it showed.** Under the usual umask, `genesis assemble` wrote each `opening.bin` with mode 644.

**Cause.** One function wrote both the public files and these.

**Fix.** It is told who may read each. Assembling again also closes an identical file that is open. Every other place that writes was read for the same fault:

| What | Before | Now |
|---|---|---|
| A peer's log, checkpoints, history and index | 644, in folders of 700, unless the operator had made the folder | 600 |
| A FIX journal | Made 644 and then changed, so another user could open it in between | 600 from the start |
| A FIX gateway's folder, whose names are its clients' | 755 | 700 |
| Keys, statements, certificates and proofs | 600 | 600 |
| Genesis, descriptors, `node.toml`, rosters, the list of verified files | Public, and name no account | The same |

**Not chosen.** Having a peer close an `opening.bin` that it finds open. The file is the operator's, and peers of several users may share it through a group.

**Tests.** `only_the_user_who_assembles_can_read_the_opening_balances` in `cli/tests/operating.rs`, and `no_other_user_can_read_a_file_even_if_the_operator_made_its_directory` in the store's tests.
